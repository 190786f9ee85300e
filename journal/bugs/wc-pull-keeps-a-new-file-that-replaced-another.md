# `pull` brought back a backed-out new file that had landed in the place of an existing file

Tier 1. It has no case.

**How it showed.** A commit added the file `new`. A colleague landed its draft with that content in the existing file `b` instead, and that land was backed out. The author's `pull` exited 0, and `land` brought the content back as `new`.

**Cause.** `pull` [looked for a new file's other name](wc-pull-keeps-a-new-file-that-landed-under-another-name.md) only among the files that the land had added.

**Fix.** It also compares the new file with the existing files that the land has written and the commit has not. If one is similar, `pull` keeps the local file and stops at a conflict. A file that is not similar counts as another file, so a colleague's edit of another file stops no pull.

**Test.** `a_new_file_that_has_landed_in_place_of_another_file_becomes_a_conflict` in `crates/cli/tests/e2e/working_copy/landed.rs`. The test itself was not run without the fix. The same steps in a script brought the content back with the binary from before the fix, whether the first pull came before or after the backout.

**Attempt to break it.** A review ran 63 variants on 90c934e, and 14 of them brought the content back. That is [a bug of its own](wc-pull-keeps-lines-that-landed-in-another-file.md), whose fix replaces the comparison described here. The steps of this test stopped at the conflict, as did those with a binary file, a symlink or a later rename.

**Cost.** If a land lacks a new file of its commit and edits other files, `pull` may fetch those files to compare them.

# `pull` brought back backed-out lines that had landed in another file

Tier 1. It has no case.

**How it showed.** A colleague landed a draft with the content of one of its files in another file, and that land was backed out. The author's `pull` exited 0, and `land` brought the content back. This happened if the commit had also edited, deleted or renamed the other file, if the author's file was a renamed or an existing one, if the author had since added much to it, or if the commit had two equal new files.

**Cause.** [The earlier fix](wc-pull-keeps-a-new-file-that-replaced-another.md) looked for renames. So it compared whole files, paired each with one other at most, and left out the files that had a history or that the commit had touched.

**Fix.** `pull` now compares added lines. It takes each file that the commit writes and the land leaves alone, and each file that the land writes with content of its own. If the commit has added a line to the first that the land has added to the second, the local file is kept as a conflict. Blank lines and indentation do not count.

**Test.** `lines_that_have_landed_in_another_file_become_a_conflict` in `crates/cli/tests/e2e/working_copy/landed.rs`. It failed before the fix was written.

**Attempt to break it.** A review read the fix, and ran the cases of a0f6f1e about working copies, which all held. It ran no new variants. A line whose text the colleague has changed while moving it is not recognized, since nothing then ties it to the commit.

**Cost.** If a land lacks a file of its commit and has other content in another, `pull` fetches those files. A common line, such as an import, can then cause a needless conflict, which `resolve` ends.

# `pull` brought back a backed-out new file that had landed under another name

Tier 1. It has no case.

**How it showed.** A commit added the file `new`. A colleague landed its draft with the file as `renamed`, and that land was backed out. The author's `pull` exited 0, and `land` brought the file back. This happened if the author had also pulled before the backout, or if the colleague had rewritten most of the file.

**Cause.** `pull` paired new files only by similar contents, and used the pair only if the backout had already happened. Otherwise the file stayed in a commit with a new change id, which no later pull could relate to the land.

**Fix.** If a land lacks a new file of its commit, and adds a file that nothing else explains, the two may be one file. `pull` then keeps the local file and stops at a conflict, so that the user decides. An equal file whose land has been backed out still leaves the commit without a conflict.

**Test.** `a_new_file_that_may_have_landed_under_another_name_becomes_a_conflict` in `crates/cli/tests/e2e/working_copy/landed.rs`. The test itself was not run without the fix. A script with the same kinds of history brought the file back in 12 of 160 random runs with the binary from before the fix.

**Attempt to break it.** A review ran 18 histories in plain checkouts. `pull` did not stop after the author's own submit and amendments, nor when a colleague only added or only dropped a file. A new file that had landed in the place of an existing file still came back after a backout. That [is fixed](wc-pull-keeps-a-new-file-that-replaced-another.md).

**Cost.** If a colleague's version of a draft adds an unrelated file and lacks a new file of the commit, `pull` stops at a conflict that `resolve` ends.

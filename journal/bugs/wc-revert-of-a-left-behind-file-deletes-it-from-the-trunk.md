# `revert` deleted a colleague's file from a renamed folder

**Who found it.** An independent test of working copies.

**How it showed.** After a committed rename of a folder, `pull` listed a colleague's new file in it as a conflict. `revert` put that file's deletion into the commit, and `land` landed it. `unshelve` and `backout` did the same.

**Cause.** The conflict was built like that of the user's own new file, which has no other side.

**Fix.** The conflict records the landed file as its other side.

**Cost.** None.

**Test.** `reverting_a_file_that_our_move_leaves_behind_keeps_it` in `crates/client/working-copy/tests/working_copy/identity.rs`. The search for lost work no longer excuses the loss of a landed file whose conflict the user has reverted.

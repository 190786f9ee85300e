# `release` emptied a folder that was moved into the working copy after its check

Tier 2. Cases: none.

**How it showed.** An independent review moved a folder with the sticky bit into a working copy whose `release` had been killed. It also put a folder
in the place of another while `release` ran. Both times `release` deleted the folder's files and exited 0.

**Cause.** The sticky bit alone marked a folder that a removal had entered. A folder also counted as checked if its parent was unchanged, but the
parent's times had been read before the folder came.

**Fix.** The mark is now the sticky bit together with set-user-id, which has no use on a folder. An unchanged parent vouches only for the inode that
its listing showed, and the removal enters only the inode that it has judged.

**Test.** `a_release_that_is_run_again_keeps_a_sticky_folder_that_was_moved_in` and
`a_release_keeps_a_folder_that_takes_the_place_of_another_while_it_runs` in `crates/cli/tests/e2e/working_copy/releasing.rs`. They failed without the
fix.

**Attempt to break it.** An independent review read the fix. By the code, a folder that another unfinished release has already marked still passed for
checked if it was moved in. [That is fixed too](wc-release-deletes-a-save-after-the-clock-is-set-back.md).

**Cost.** None.

# A new file stayed behind in a folder that had been renamed

Tier 1. Case: `wc-pick-strands-a-new-file-in-a-renamed-folder`.

**Found by** a test of the faults that users of other systems have reported.

**How it showed.** `pick` put an edit into the folder that the branch has, and the new file beside it into a folder that the branch never had. `pull` did the like.

**Cause.** Only files were followed, and a new file has no history.

**Fix.** In `pick`, `backout`, `pull` and `unshelve`, a new file is a conflict if its folder is gone and one of the files of that folder has the same place in another. Moving the file resolves the conflict. The command does not move the file itself, because a folder may have been split.

**Cost.** Up to two requests for each folder above a new file. A pull asks only about the folders that lose files.

**Test.** `a_new_file_in_a_folder_that_has_moved_is_a_conflict_until_it_moves_too` in `crates/client/working-copy/tests/working_copy/identity.rs`.

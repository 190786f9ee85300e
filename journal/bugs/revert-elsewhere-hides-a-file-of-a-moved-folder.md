# A revert of another file hides a new file of a moved folder

**Tier:** 3. `status` and `land` warned that the file was hidden.

**Found by:** a sweep of fresh seeds over the working copy's model test (`a_day_in_a_mount`, seed 8939322630949370992).

**How it showed:** A moved folder had a new file that a rule would have hidden under the folder's old name, so commits were refused until the user decided. After `revert` of an unrelated file, the new file was hidden, and a land went ahead without it.

**Cause:** A command that may take away the signs of a folder's move hides the files that the move has uncovered. Taking away any edit counted as that.

**Fix:** If a command only takes edits away, it looks for the moves again among the edits that remain. A file that is still in doubt is not hidden. A pull that merges edits or changes rules still hides such files, because the result is not on disk yet, and hiding is the safe side.

The model test did not know that documented rule at all. It now accepts a hidden file if `status` warned of that file's move before a command, and lists the file as hidden afterwards. A refusal may call such a file ignored.

**Cost:** A second search for moves, only while some file is in doubt.

**Test:** `working_copy::hidden_work::a_revert_elsewhere_leaves_the_new_files_of_a_moved_folder_in_doubt`.

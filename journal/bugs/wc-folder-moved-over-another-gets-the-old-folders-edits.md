# In a large land, an edit reached the file that had taken its name

**Who found it.** An independent test of working copies.

**How it showed.** After `rm -r v1; mv v2 v1`, an edit of the twelfth file of the old `v1` merged into the new one. So did an edit of a file that a large land renamed, edited and replaced (`wc-edited-rename-and-reuse-in-a-large-land-sends-an-edit-to-the-new-file`).

**Cause.** A file was compared with only 16 written and 16 deleted files. The target of a recorded rename was compared with none, even if it had existed before.

**Fix.** A file is compared with all added and deleted files of a similar size. A recorded rename ends the file that it overwrites.

**Cost.** See [the choice of files to compare](../373-which-files-are-compared.md).

**Test.** `a_large_folder_that_is_moved_over_another_gets_none_of_its_edits`, `a_reused_name_is_noticed_among_many_files_that_are_nearer_in_size` and `a_recorded_move_over_a_file_gets_none_of_its_edits` in `crates/client/working-copy/tests/working_copy/identity.rs`.

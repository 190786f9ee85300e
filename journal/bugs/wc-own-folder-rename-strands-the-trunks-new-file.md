# The rename of a folder left the trunk's new file behind

**Who found it.** An independent test of working copies.

**How it showed.** `land --pull` moved `app` to `service`, and left `app/helper.py` alone in `app`.

**Cause.** Only the trunk's moves were compared with the user's new files, and not the reverse.

**Fix.** `pull`, `unshelve`, `pick` and `backout` make a conflict of each new file in a folder that the work empties by renames. Moving the file puts it into the commit that moves the folder.

**Cost.** One or two more manifests for work that moves files to another folder.

**Test.** `the_trunks_new_file_in_a_folder_that_we_move_is_a_conflict_until_it_moves_too` and `the_backout_of_a_folders_rename_leaves_no_later_file_behind` in `crates/client/working-copy/tests/working_copy/identity.rs`.

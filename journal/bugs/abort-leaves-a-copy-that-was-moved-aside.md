# `pull --abort` left a second copy of an uncommitted file

Tier 3. It has no case.

**How it showed.** Two random days failed with "the abort did not go back". Each time, an uncommitted file was there twice afterwards, once under a name with `~local`. In the first, the user had renamed a file and made a folder of its old name. In the second, the pull had followed a rename to a path beneath a new file outside the checkout's paths.

**Cause.** An abort writes the uncommitted files anew, and then cannot move a copy back to a path that is taken. In the first day, the folder should not have been moved at all. The pull had set the rename aside, but not the edits in the way of its old name.

**Fix.** An abort takes the moved copy of such a file away, and keeps it in `.trunkline/displaced`. A pull that sets a rename aside also sets aside the edits above and beneath both of its names.

**Test.** `a_folder_at_the_old_name_of_a_renamed_file_is_set_aside_with_that_rename` and `an_abort_leaves_no_copy_of_an_uncommitted_file_that_was_moved_aside` in `crates/client/working-copy/tests/working_copy/own_versions.rs`. Each failed before its part of the fix was written.

**Attempt to break it.** A second reader ran aborts in a checkout and in a mount: of a moved folder with new, edited and ignored files, of a moved file that was edited during the stop, and of a chain of two renames with folders at both old names. Each went back, and the late edit was kept. The chain fails at 90c934e.

**Cost.** None.

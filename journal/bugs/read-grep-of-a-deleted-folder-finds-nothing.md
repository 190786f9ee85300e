# `grep` in a deleted folder looked like a search without matches

Tier 2. It has no case.

**Who found it.** An independent test of the readers.

**How it showed.** `grep x FOLDER` exited 1, and not 2, after the working copy had deleted that folder.

**Cause.** The command looked for the folder's own path among the changes, which name only files.

**Fix.** A folder that is not on the disk is missing if all its files at the base are deleted. A folder of which the checkout never held some files is still searched.

**Cost.** One manifest of such a folder.

**Test.** `a_folder_is_missing_once_the_working_copy_has_deleted_all_of_it`, which failed without the fix.

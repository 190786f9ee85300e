# The log of a large folder followed the wrong rename

Tier 2. An independent test of the commands that read found it.

**How it showed.** One land renamed a folder of 6,000 files, and moved a smaller folder into it. The log of the new name went on in the smaller folder.

**Cause.** Only the first page of the land's changes was counted.

**Fix.** The replica counts every page beneath the folder, unless the land before has shown that the folder exists.

**Test.** `the_log_of_a_folder_follows_most_of_its_files_through_a_land_of_several_pages` in `crates/cli/tests/e2e/named_paths.rs`. It failed before the fix.

**Cost.** The oldest land on each page of a log is read whole beneath the folder.

# A pulled file had the time and the group of its staging

Tier 2. Cases: `wc-pull-gives-new-files-an-old-time` and `wc-pulled-file-lacks-the-group-of-its-folder`.

**How it showed.** A build that ran during a large pull was newer than the pulled source, so `make` kept the output of the old source. A pulled file also lacked the group of a folder with the set-group-id bit.

**Cause.** New files are written under `.trunkline` seconds before a rename puts them in place, and a rename changes neither.

**Fix.** Each file gets the time and the group just after its rename, and again when a killed plan is resumed. Doing so just before the rename would leave a gap in which a paused command has the same bug. A build that reads the old source and ends after the swap still wins, as it does with Git. In a mount, the files that the mount changes itself do not get the group.

**Test.** `a_pulled_file_is_newer_than_what_was_built_during_the_pull` and `a_pulled_file_gets_the_group_of_a_folder_that_passes_it_on` in `crates/cli/tests/e2e/working_copy/plans.rs`.

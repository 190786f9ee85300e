# A purged file showed as deleted

Tier 2. Cases: `job-killed-resume-shows-a-purged-file-as-deleted`, `wc-reverted-purged-file-shows-as-deleted-in-a-mount`, `job-resume-drops-a-purged-file-of-a-folder-in-silence`, `job-resume-drops-a-moved-purged-file-in-silence`. Found by an independent test of the clients.

**How it showed.** After a killed `checkout --resume`, or after `revert` in a mount, `status` listed a deletion that nobody had made.
A resume also failed to name a purged file in an untouched or a moved folder, and the next `pull` conflicted.

**Cause.** The file was absent while the base listed it. A resume corrected its base only after mounting and only where a scan looks, and a mount's base cannot lose a file.

**Fix.** The content is recorded before the file goes missing (`left_out.rs`). A scan reports no deletion of such a file, and a move expects it to be absent.

**Cost.** One more `open` in each operation, and in each scan that finds a deletion.

**Test.** `a_killed_resume_does_not_make_a_purged_file_a_deleted_one` and `a_purged_file_that_revert_leaves_out_of_a_mount_is_not_a_deleted_one` in `crates/cli/tests/e2e/next_job.rs`. Both failed before the fix. `a_resume_names_the_purged_files_of_untouched_and_of_moved_folders` is beside them.

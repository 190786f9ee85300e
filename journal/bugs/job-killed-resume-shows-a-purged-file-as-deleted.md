# A purged file showed as deleted

Tier 2. Cases: `job-killed-resume-shows-a-purged-file-as-deleted`, `wc-reverted-purged-file-shows-as-deleted-in-a-mount`. Found by an independent test of the clients.

**How it showed.** After a killed `checkout --resume`, or after `revert` in a mount, `status` listed a deletion that nobody had made.

**Cause.** The file was absent while the base listed it. A resume corrected its base only after mounting, and a mount's base cannot lose a file.

**Fix.** The path and the content are recorded before the file goes missing (`left_out.rs`). A scan reports no deletion of such a file, and a move expects it to be absent.

**Cost.** One more `open` in each operation, and in each scan that finds a deletion.

**Test.** `a_killed_resume_does_not_make_a_purged_file_a_deleted_one` and `a_purged_file_that_revert_leaves_out_of_a_mount_is_not_a_deleted_one` in `crates/cli/tests/e2e/next_job.rs`. Both failed before the fix.

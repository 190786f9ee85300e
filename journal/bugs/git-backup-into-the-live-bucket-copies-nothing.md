# A backup into the cluster's own bucket copied nothing

Tier 2. Cases: `git-backup-into-the-live-bucket-copies-nothing`.

**How it showed.** Given the cluster's own bucket, `backup` exited 0, although no content had a second copy.

**Cause.** Only a folder was checked for other files, and every content counted as present already.

**Fix.** `backup` refuses any place that has records under `founders/`, even if a backup was begun there. `restore` and `verify` still read such a backup. `restore` refuses a `--store` that holds a backup and belongs to no cluster.

**Test.** `a_backup_and_the_blob_store_of_a_cluster_are_never_the_same_place` in `crates/cli/tests/e2e/backups.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the fix and the changed test of backups to S3, and found nothing.

**Cost.** One listing for each backup.

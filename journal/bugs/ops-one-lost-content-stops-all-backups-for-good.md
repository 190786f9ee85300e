# One lost content stopped all backups for good

Found by an independent test of the operator's tools. Case: `ops-one-lost-content-stops-all-backups-for-good`.

**How it showed.** The blob store lost the only copy of an old version of a file. Every `backup` then stopped at that land, so no later land was ever saved.

**Cause.** Only drafts had a list of lost files. Even for drafts, a damaged or unreadable object was taken for an outage.

**Fix.** One list serves lands, branches, drafts and candidates. A run saves everything else, names the files, and exits 1. Each later run asks for them again. An object counts as lost if the cluster denies having it or calls it damaged. It also counts if a disk error or a 403 hits that object again and again, while the store answers for a neighbouring key. A timeout, a 5xx or a store that is away still fails the run, and leaves the index as it was: otherwise an outage would replace a whole backup with one whose head has holes.

**Cost.** Each run waits up to a few seconds for the lost files. A bucket that answers 5xx for one key for good still stops the backup.

**Test.** `contents_that_are_lost_damaged_or_unreadable_keep_no_later_land_out_of_a_backup` and `a_blob_store_that_is_away_is_neither_a_loss_nor_damage` in `crates/cli/tests/e2e/backup_faults.rs`.

# A restore took the hooks, the audit stream and the voided votes from listings

Found by an independent review of the design, and by an independent test with faulty buckets. Cases: `ops-backup-after-a-restore-keeps-the-old-hooks`, `ops-failed-listing-makes-a-restore-revive-a-voided-approval`, `ops-verify-passes-a-backup-that-lost-its-voided-votes`.

**How it showed.** The second restore from one destination brought back a removed hook, and lacked the new one. After one failed listing, `restore` exited 0, and a draft then landed on a revoked approval.

**Cause.** These parts lay outside the index. A restore took whatever a listing showed, and of the hooks' files it took the one with the highest version, which a restored cluster counts from 1 again.

**Fix.** [In format 6](../275-a-backup-is-one-position-of-the-log.md) the index holds the hooks, and names the files of the audit stream and the lists of voided votes. A restore fails if one is missing.

**Cost.** Release 0.2.0 cannot read format 6. A backup gets that format once its cluster has feature level 6.

**Test.** `a_restored_cluster_replaces_the_hooks_in_the_backup_that_it_came_from`, `a_restore_fails_without_the_voided_votes_or_the_audit_stream` and `the_audit_stream_outlives_an_overtaking_reader_and_takes_nothing_from_a_killed_run` in `crates/cli/tests/e2e/backup_moments.rs`.

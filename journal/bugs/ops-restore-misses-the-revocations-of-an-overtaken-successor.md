# A restore missed a successor's revocations if the old cluster had backed up last

**Tier** 2. **Found by** a reading of the code.

**How it showed.** A restored cluster backed up, and then the old cluster did once more. The restored cluster revoked a name. The next restore kept that name's approval.

**Cause.** The restore took every other writer of the backup for a predecessor of the last one.

**Fix.** The index lists the writers in the order of their first runs. Only those before the last run's writer are predecessors.

**Cost.** In that case all revocations of the successor count, even those from before its own run.

**Test.** `a_restore_heeds_a_successor_although_the_old_cluster_has_made_the_last_run`.

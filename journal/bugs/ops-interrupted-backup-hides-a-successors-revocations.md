# An interrupted backup hid a successor's revocations

- **Found by:** an independent test of backups and purges.
- **How it showed:** A restored cluster began a backup that did not finish, and then revoked an owner. After another restore, a draft landed on that owner's approval.
- **Cause:** The restore took every trunk that had begun a run for a predecessor of the backup's last trunk.
- **Fix:** The index lists the trunks that have saved one, in `saved_by`. Only those count as predecessors. An index without the list starts it from the trunks that have begun a run, when the next run finishes.
- **Cost:** Until that run, a restore heeds the revocations of every other trunk with a claim on the blob store.
- **Test:** `only_a_finished_backup_makes_the_revocations_of_a_successor_old`.

# The JSON of a repair did not say that no cluster can start

- **Found by:** an independent reading of the code of backups and purges.
- **How it showed:** A `restore` that had to ignore another cluster's purge repaired the store and discarded its history. It exited 0, and only its text said so.
- **Cause:** The JSON had no field for that outcome.
- **Fix:** The JSON has `repair_only`. The exit code stays 0, because the repair has succeeded.
- **Cost:** None.
- **Test:** `a_restore_by_an_old_description_starts_no_cluster_that_undoes_a_purge`.

# A repeated purge did nothing during an upgrade

- **Found by:** an independent test of blob stores, purges and restores.
- **How it showed:** With one replica of release 0.2.0, `purge` succeeded, and a secret that a repair had put back stayed.
- **Cause:** Below feature level 6, the replica dropped the repetition.
- **Fix:** The replica refuses it with a retryable error. A node of release 0.2.0 still accepts it, so the command also checks that the repetition was logged.
- **Cost:** A purge cannot be repeated until the upgrade is complete.
- **Test:** `an_old_purge_is_repeated_only_after_the_upgrade_and_hides_no_file_that_shares_chunks`.

# A restore undid a purge that its blob store recorded

- **Found by:** an independent test of blob stores, purges and restores.
- **How it showed:** A restored cluster purged a secret, and was lost before its first backup. The next restore served the secret.
- **Cause:** Every trunk that had not written the backup counted as a trial.
- **Fix:** The restore stops, names the trunk and its files, and asks for `--keep-purges-of` or `--ignore-purges-of` ([entry 323](../323-purges-of-an-unknown-trunk.md)).
- **Cost:** Such a restore must be run twice. A repair needs no flag.
- **Test:** `a_restore_does_not_undo_the_purge_of_a_successor_that_was_never_backed_up`.

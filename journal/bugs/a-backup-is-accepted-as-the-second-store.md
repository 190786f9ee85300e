# A backup was accepted as the second blob store

- **Found by:** a reading of the code of backups.
- **How it showed:** A backup was added to an existing cluster as `[second_store]`, and the replicas started with it. Write-behind puts new contents in each store.
- **Cause:** Only the bootstrap, a restore, the mirror and deletions looked for a backup. `init` cannot, because its machine need not reach the stores.
- **Fix:** A replica refuses to start if its second store holds a backup.
- **Cost:** A second store that hangs delays the start by 2 s, and then stays unchecked until the next start.
- **Test:** `no_replica_starts_with_a_backup_as_its_second_store`.

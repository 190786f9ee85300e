# A backup was accepted as a second blob store

- **Found by:** an independent reading of the operator's tools.
- **How it showed:** Nothing refused a backup's bucket as `[second_store]`. The cluster would have deleted drafts' contents from it.
- **Cause:** Only `restore` looked for a backup, and only in the first store.
- **Fix:** No trunk can claim a store that holds a backup, so none is bootstrapped on it or deletes from it. `restore` refuses it, and the leader does not fill it and logs why. `init` still asks no store.
- **Cost:** One more read before each deletion.
- **Test:** `no_trunk_collects_garbage_in_a_backup`.

# The restore of an older backup blocked that of a newer one

Tier 3.

- **Found by:** an independent reading of the code of backups and purges.
- **How it showed:** A purged file's cleaned copy landed between two backups. The older backup was restored into the old blob store, and the operator ran `purge forget-trunk`. After `upload_keep_s`, a restore of the newer backup into that store exited 1.
- **Cause:** The restored cluster inherited the waiver but not the file, so its leader repeated the purge. The next restore inherited that repetition.
- **Fix:** A restore waives each inherited chunk that a landed file of its backup has. The chunk gets a new key, which the other cluster's deletions cannot reach. A repair waives nothing, because the running cluster would not know that key.
- **Rejected fix:** The leader could leave inherited waivers alone. But one of them may belong to an abandoned upload of the secret, which would then stay in the store.
- **Cost:** If a restore inherits the purge of a chunk, it reads the backup's changesets and chunk lists twice.
- **Test:** `a_restore_brings_back_the_chunks_that_a_cluster_without_their_file_has_purged`.

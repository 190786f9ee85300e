# A backup from before a purge serves the secret again (open in part)

A review of the documents found it. A backup is taken, a secret is purged, and that backup is restored into an empty blob store. The restored cluster serves the secret.

The restore looked for later purges only in the stores of `--store`. It now heeds these records:

| What is left | How the restore finds it |
|---|---|
| A node that answers | By the command's settings |
| The old cluster's folder, with a blob store | By `TRUNKLINE_CONFIG`, or else the default cluster folder |
| Only a blob store | As `[store]` or `[second_store]` in the file of `--store`, as before |

If that trunk has not written the backup, the operator must keep or ignore its purges. A restore waits up to 3 s for a cluster that is gone.
It does not read a stopped replica's database, and misses a source that answers later.
The test is `a_restore_into_an_empty_store_asks_the_old_clusters_nodes_and_stores_for_purges`.

No fix exists for a restore that can reach no record. It reads only the backup, whose bytes are the same whether or not a purge followed. It must work when nothing else is left, so it must serve the file in both cases.
Only a write to the destination after the purge can tell them apart, and the next run of `backup` is that write.

| Option | Why it is no fix |
|---|---|
| The purge writes to each destination | The cluster has no way to a folder on another machine, and no credentials for a backup's bucket. A cluster that could delete from its backups would also be no safer than they are |
| Contents are encrypted, and a purge destroys the key | A backup without the keys cannot be restored after the cluster's loss. One with the keys has the same fault |
| `purge status` waits for the next run to each destination | The old backup restores as before. Any read token could also keep every purge from finishing, by naming a destination once |
| `restore` refuses an empty store without a flag | It would refuse every restore after a total loss, and the operator would learn no more than from the note that `restore` prints |

None of these was built. The case of this name in `tools/cases` shows the fault.

# A backup from before a purge serves the secret again (open)

A review of the documents found it. A backup is taken, a secret is purged, and that backup is restored into an empty blob store. The restored cluster serves the secret.

No fix exists. Such a restore reads only the backup, whose bytes are the same whether or not a purge followed. It must work when nothing else is left, so it must serve the file in both cases.
Only a write to the destination after the purge can tell them apart, and the next run of `backup` is that write.

| Option | Why it is no fix |
|---|---|
| The purge writes to each destination | The cluster has no way to a folder on another machine, and no credentials for a backup's bucket. A cluster that could delete from its backups would also be no safer than they are |
| Contents are encrypted, and a purge destroys the key | A backup without the keys cannot be restored after the cluster's loss. One with the keys has the same fault |
| `purge status` waits for the next run to each destination | The old backup restores as before. Any read token could also keep every purge from finishing, by naming a destination once |
| `restore` refuses an empty store without a flag | It would refuse every restore after a total loss, and the operator would learn no more than from the note that `restore` prints |

None of these was built. The case of this name in `tools/cases` shows the fault.

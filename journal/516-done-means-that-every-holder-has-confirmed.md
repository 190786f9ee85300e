# 516. "Done" means that every holder has confirmed

## What holds today

`token revoke` and `token bind` exit with 0 only once every replica and regional cache has confirmed the revocation. After 65 s they name the others, and exit with 75. `--no-wait` asks for no confirmation.

Each run of `backup` records its place in the log, with the purges that it has carried out. A purge is not done until every recorded place has confirmed it, or `purge forget-backup` has removed the place.
A restore [records the place that it reads](546-a-restore-records-its-backup.md).

## The mistake

Both commands reported success from something other than the holder's own word.

- [`token revoke` trusted the end of a lease](128-confirmed-revocations.md). But a cache that is cut off renews its lease from the blob store, and an older copy of that store lacks the revocation.
- `purge status` ignored backups, and a restore searched for the purges that its backup lacked: first in the new blob store, and then [through the caller's settings](bugs/ops-restore-into-an-empty-store-serves-a-purged-secret.md). A restore on a new machine found neither, and served the secret.

Never renewing a lease from the blob store would end the first fault too. But every lost majority would then stop all reads after a minute.

## The choices for backups

They were judged by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What identifies a place? | An id in the index lets a copy confirm for the original. A host name makes each run in a container a new place. The token's name changes | A hash of the folder's real path or the bucket's name, and of the time at which the backup began |
| What does the log show of it? | The endpoint's URL, which may hold a password | The path or the bucket's name, and only to administrators |
| Who may record one? | Only administrators. The backups of a `read` token would then undo purges unseen | Any token. A false record only delays `done`, and a false confirmation needs the place's id |
| What bounds their number? | Refusing further places. A job that uses a new folder each night would stop, and any reader could stop the others | After 64 places, all further ones share one record, which only an administrator ends |
| When does a run record? | At its end. A first run of some days would hold secrets unseen | After it has erased, and before it copies a content |
| What if a purge comes during a run? | Leaving it to the next run. An overlapping run may have confirmed it while this one still wrote the content | The run asks again at its end, and starts over |

## What it costs

A purge takes until the next run of each backup. A backup that was destroyed or moved must be forgotten by hand. A script repeats `token revoke` while a node is down.
A caller who revokes their own token can ask no further, so the command exits with 75 unless every node confirms within its first answer.
Any other place is unknown to a restored cluster, and every place to an upgraded one, until its first run there. A run that is killed while it races a purge can leave the bytes until the next run, behind a tombstone.

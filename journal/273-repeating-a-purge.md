# A purge can be repeated

## What holds today

Purging a purged content logs a *repetition*: a tombstone with a hash of its own, which names the first one. Every node erases again, and `purge status` waits for that.
The first tombstone lists the chunks that it kept for other files. A repetition searches the history for those and for the waived ones, names the files that have them, and covers the rest.

## The problem

A second `purge` did nothing. It could not erase a secret that a repair or an abandoned upload had brought back, and it no longer knew which files shared chunks.

## The options

| Option | Verdict |
|---|---|
| A counter of rounds in the state | Erases again, but cannot take a chunk back from a waiver. Not built |
| A second tombstone under a derived id | Built. Reports, backups, restores and nodes of 0.2.0 treat it as any tombstone |
| The leader takes back each waiver that no file has used | It cannot tell an abandoned upload from a slow one. Not built |

## Cost

A tombstone now lists all chunks of its file, and each repetition takes about 100 bytes of the trunk's 3 MiB of records.

[Entry 342](342-taking-a-waiver-back.md) later had the leader repeat a purge by itself.

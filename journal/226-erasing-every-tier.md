# Erasing a content from every tier

## What holds today

Each node erases its own files at each new tombstone, and reports that through the log. `purge status` shows only those reports.

## Where the bytes rest

| Place | Erasure | Rejected, and why |
|---|---|---|
| The Raft log | Cut it at the applied entry, write the rest into a new file in one batch, and delete all other files | `raft-engine`'s own purge keeps the newest file, and recycles dead files without clearing them. Its forced rewrite panics on a full disk |
| The replica's database | Write each live content again, so that every old file of values is wholly dead. Then compact until those files are gone from the disk | A compaction alone keeps a file that has one live value. A copy of the whole database grows with history, and stops applying |
| Snapshots | They are streamed from the live state. A replica does not report while a second database is in its folder | |
| Uploads and staged rows | Dropped by the tombstone's entry | |
| Blob stores | Every replica drains its own puts, filters later ones, and deletes from each area and from the temporary files. It repeats the deletion at doubling intervals | If only the leader deleted, a paused former leader could put the object back after `done` |
| A regional cache | Delete each segment whose index file lists the object, or does not account for all its bytes | The index in memory knows only the newest copy |
| A node cache | Likewise for bundles, of any trunk. Drop all idle segments and trees | Emptying it would send the whole fleet to the regional caches at once |
| A search node | Build each segment that has the content again. The node registers with the replicas before it first stores a content, so the status waits for it while it is down | |
| A backup | As a blob store, once its history is known to be the cluster's | |
| A Git gateway | It holds only ids | |

The tests search for a slice of the compressed object as well as for the plain secret, and first show that they find it in each place.

In one run of a debug build, with three replicas on tmpfs and 120,000 files, a secret at the end of a 300 MB file was in nine files. The purge was `done` 4.0 s after the command began, and no file had the secret.
The scan has not been timed on a long history.

## For the next engineer

- A replica takes the report in its own state, as it was at the start, for proof that its disk is clean. An old disk that catches up, flushes and crashes before it has erased would keep its old log files until the next purge.
- A replica's log takes no appends while its files are reopened twice. All replicas do that at about the same time.

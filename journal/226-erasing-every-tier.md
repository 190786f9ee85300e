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
With 400,000 files and 5,385 lands on one replica, the command took 0.67 s for a small file and 0.77 s for one of 5 MB, and `done` followed after 2.1 s and 1.5 s.
Those are single runs of a debug build on an overloaded machine. The scan has not been timed on millions of lands.

## A blob store with two trunks

An object is deleted only if the stored tombstones of every trunk in that store cover it. A trunk counts until a loss of data has closed it, or `purge forget-trunk` names it.

| Rejected | Why |
|---|---|
| A restored cluster closes the earlier trunks | A restore drill would stop production |
| Judge by the age of a trunk's last record | A cluster that is switched off for a week would lose files |
| Refuse the purge while the store is shared | The secret would stay readable, and the daily repeat would still harm a trunk that came later |

## For the next engineer

- A replica's log takes no appends while its files are reopened twice. All replicas do that at about the same time.

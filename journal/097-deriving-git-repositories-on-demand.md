# 97. Deriving Git repositories on demand, in a node of their own

## What holds today

- A Git gateway is a separate node behind the regional caches. It derives nothing until a Git client asks.
- A folder's repository is derived by the request that needs it, from the replicas' path history. It never waits for the whole trunk.
- The whole trunk's repository is derived in the background, from its first use on, or from the start with `warm = true`.
- The database holds commits, trees and the Git ids of contents. A large tree is stored in content-defined pieces that its versions share.
- Each token has its own connections from the gateway to the caches.

[The design page](../docs/design/git-gateway.md) describes the result.

## The problem

A Git commit names the hash of its whole tree, and a changeset holds no tree. Somebody must compute those hashes, and needs every content to do so. The replicas
must not, because no land may wait for derived data. And `trunkline up` was to start a gateway in every local cluster, including those of the tests and the benchmarks.

## When to derive

All figures in this entry are single runs of a release build, on a machine of 32 cores whose load average was between 40 and 80. They show orders of magnitude.
The trunk had 200,000 files of 600 bytes, and then 20,000 lands of 4 files each.

| Work | The gateway's CPU time | Wall time | Disk afterwards |
|---|---|---|---|
| Following the feed for the 20,000 lands, with no repository in use | 0.82 s | | 1 MB |
| The first clone of a folder with 417 files and 174 commits, and a second clone | 0.10 s for both | 0.14 s and 0.10 s | 1 MB |
| Deriving the whole trunk, when it is first asked for | 13.8 s | 10.0 s | 370 MB |
| Keeping the whole trunk current for 5,000 more lands | 2.3 s | | 355 MB |
| Deriving the 11,576 commits of `jj-vcs/jj` | Not measured | 4.4 s | 103 MB |

The obvious design derives the whole trunk from the start, and takes each folder's trees from it. We did not build that. It makes a new gateway useless until it has read every version of every file, and it
pulls all of those through the regional caches, whose hit rates CI depends on. The table shows what the choice saves: 0.1 s against 10 s for the first clone of a folder, and 41 µs against 460 µs of CPU time for each land.

The price is paid by the first clone of the whole trunk. On a large trunk it is told to come back later, so production clusters should set `warm = true`.

## Who pays

A request derives its folder with its own token and its own share of the node, so admission control needed no new pool. The first version had three ways for one caller to hold up another. We found them by reading the code.

| Way | Remedy |
|---|---|
| The request that derives a repository may itself be waiting for its caller's share, and other requests waited for it | They wait 3 s for progress, and then do the work themselves. Applying a land twice is harmless |
| Opening a repository was shared in the same way | Each request opens it, and the first result is kept |
| All callers shared one connection to each cache, with one flow-control window | Each caller has its own connections |

We expected that clones which stop reading would fill that window, and wrote a test for it. The test passed without a fix, because the window of 1 GiB is more than one token's share of memory lets its clones read ahead.
The real hole was in the part that passes Trunkline's own API on. 150 watches that nobody read made the gateway grow to 734 MB, none of which was charged. Each such stream is now charged for its window.

That part exists because the HTTP server is built around one trait for a whole node, and because scripts written for older clusters send requests to every node in `cluster.json`.

## Large folders

Git has one tree object for a folder of any size. A folder of 100,000 files takes about 4 MB, so storing each version whole would write 2 GB for 500 edits. With content-defined pieces, the database did not grow measurably in 500 such edits.
Each edit cost 14 ms of CPU time, because the whole tree is parsed, hashed and cut again. So the gateway falls behind if one such folder gets more than about 70 lands a second.

We considered storing each version as a patch on the one before. Every read would then follow a chain of rows, also for the small folders that are the usual case.

## What we left

- The database only grows, and any token that may read can make the gateway derive any number of folders. The remedy is to delete the data folder.
- A pack is compressed on one thread, and has no deltas. A clone of all of `jj-vcs/jj` took 19.5 s and 379 MB.

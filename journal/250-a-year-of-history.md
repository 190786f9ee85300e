# 250. A year of history

**Today** a restore keeps the path index in memory and stores it once, and a replica caches the stored rows of tree nodes. [The last section](#all-figures) has the run with 3 million files and 15 million lands, which was made before both changes.

All times are from four reserved cores of a machine whose load average swung between 60 and 210. Compare only the runs of one row.

## What the long run showed

Memory did not grow, and a land's median rose by about a tenth. Its p99 rose 1.6 times, which misses the target of 1.5. The two measurements were 100 minutes apart, so the machine's load may be part of that.

[185](185-recovery-of-a-long-history.md) says that copying the head's tree does not depend on history. That was wrong: it took 12 s at 1 million lands, 14 to 22 s at 5 million, and 30 to 43 s at 15 million.
The number of nodes is the same. My guess is that their chains of differences get longer, and each lookup slower. I did not profile a copy, and the spread in [217](217-long-histories-measured-again.md) is still unexplained.

## The restore

In a profile, applying took 23 µs a land, flushing 11 µs and reading 5 µs. So four cores could replay 5 million lands in about 60 s, and one thread needed over 100 s.
That thread's profile was flat, but much of it was reading and writing the same rows of the path index for each stack.

| Option | Result |
|---|---|
| Larger stacks | Not built. They save only the rows of folders |
| Load the next stack's rows on another thread | Not built. It moves the work, and 3 million files still miss the cache |
| **Chosen** (b1fb9d2b): index the paths on a thread of their own, in memory | See below. It takes up to about 600 MiB by calculation, and stores the index early beyond 4 million rows |

| 200,000 files, 5 million lands, alternately | Before | After |
|---|---|---|
| The bootstrap | 146, 104, 121 s | 88, 65, 44 s |
| The whole restore, until the head is served | 183, 133, 147 s | 130, 103, 68 s |

A property test compares the replayed rows with those that the log writes. The price is that the state's digest no longer covers the restored rows of the path index.

## `verify`

With 3 million files, a daily run spent most of its time looking up the rows of tree nodes. Two versions of a node share most of their chain, so 47b00b81 keeps 32 MiB of recent rows.
The records for these runs were edited, as if everything had been checked the day before.

| 5 million lands, from a restarted replica | Before | After |
|---|---|---|
| 3 million files, alternately | 64, 47, 42 s | 52, 40, 35 s |
| 200,000 files, three runs in a row each | 50, 56, 60 s | 38, 38, 48 s |

I had expected to save nearly half. The target of 30 s is missed in these runs, although the older code took 22 to 30 s in 217.

## What was compared

A random Git history of 5,000 commits had renames, files that became folders, links, an empty tree, a merge, branches, tags and a purge.
Listings, logs and blame at 15 revisions were equal on the first replica, a new one, one that had copied its trees, and a restored cluster.
Shallow and partial clones were equal from the first gateway and from gateways that started at the Git index. The only wrong answers were [two of `verify --record`](bugs/verify-record-vouched-for-too-much.md).

## What to do next

1. Age a trunk with `NODE_DELTAS_MAX` at 7. It should speed up the copy, `verify` and aging alike, and needs a new measurement of the disk.
2. Bound a Git gateway's repositories of folders. They share one database, which cannot free single rows. Dropping all of it at a limit would make every folder in use start again from its first land, so I built neither.

## All figures

These trunks are from [`trunkline-bench age`](../docs/design/benchmarks.md#a-long-history), with one replica and all data in memory. Their contents are tiny, so any cost of 150 GB of contents is extrapolated.
The 32 cores ran three such trunks at once, at about half load. The 4 cores were part of an overloaded machine.

| 200,000 files and 5 million lands of two files | Cores | Result |
|---|---|---|
| An empty Git gateway starts and serves a shallow clone | 32 | 2.5 to 3.2 s, with 31 MiB of disk |
| It then serves a shallow clone of land 500,000 | 32 | 2.7 to 3.4 s |
| The first gateway derives every land (one run) | 32 | 848 s, ending with 970 MiB of disk |
| A daily `verify --record`, from a restarted replica | 4 | 38, 38 and 48 s, which misses the target of 30 s |
| A full `verify`, at commit 791ff888 (one run) | 32 | 823 s |
| A first backup (one run) | 32 | 446 s, with an index of 1.2 MB |
| A restore into the existing blob store serves the head | 4 | 130, 103 and 68 s, against a target of 120 s |

| 3 million files, and lands of five files | Cores | Result |
|---|---|---|
| The replica's disk at 2.5 million lands, beside a Git gateway (one run) | 32 | 2.24 KB a land, of which 0.84 KB is state |
| An empty replica serves the head after it votes, at 1 million lands | 4 | 44, 27 and 19 s |
| A checkout of 60,000 files at the head of those lands | 4 | 0.41 to 0.66 s |
| The same at land 100,000 | 4 | 0.40 to 0.80 s |
| `log --author` without a match, among 23,000 authors | 4 | 0.05 to 0.07 s |

One trunk with 3 million files and lands of one file grew to a year's history, on 4 cores and without a restart of its replica:

| Lands | 1 million | 5 million | 15 million |
|---|---|---|---|
| The replica's peak memory so far | 954 MiB | 954 MiB | 954 MiB |
| Its state and derived data | 1.5 GiB | 4.4 GiB | 11.3 GiB |
| A small land, median | 3.1 to 3.5 ms | 2.9 to 3.1 ms | 3.2 to 3.9 ms |
| A small land, p99 | 4.8 to 6.2 ms | 5.4 to 7.9 ms | 7.4 to 10.0 ms |
| An empty replica votes | 6 s (one run) | 20, 16 and 18 s | 59, 51 and 45 s |
| It then serves the head | 12 s (one run) | 14, 19 and 22 s | 43, 38 and 30.3 s |

At 15 million lands, the p99 misses its target of 1.5 times that at 1 million, and the empty replica misses its 30 s.
At 5 million, a restore of this trunk served the head after 91, 111 and 122 s, and a daily `verify --record` took 35 to 52 s.

`import git` took 1,076 to 1,309 commits per second from a history of 20,000 files and 10,000 commits.

# 250. A year of history

**Today** a restore keeps the path index in memory and stores it once, and a replica caches the stored rows of tree nodes. [Performance](../docs/reference/performance.md#a-long-history) has the run with 3 million files and 15 million lands, which was made before both changes.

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

# 185. Recovery of a long history: copied trees, a record for `verify`, and a faster restore

**Today** a replica without trees copies the newest ones from its peers, `verify --record` checks only a part of the history, and a restore lists old contents and replays lands in stacks.
These are steps 2 to 4 of [158](158-long-histories.md). [217](217-long-histories-measured-again.md) has the later measurements and changes.

Both trunks had 5 million lands from `trunkline-bench age`, and their data in memory. The *large* one had 3 million files and five in a land. The *small* one had 200,000 files and two in a land.
The machine's load average was 100 to 300 on 32 cores, so measure again on a quiet one. The figures for 0.1.0 are from the earlier study, and are not alternate runs.

| | 0.1.0 | Now | Target |
|---|---|---|---|
| Large: a replica's disk for each land | 6.4 KB | 2.1 KB, of which 0.6 KB is state | 2.5 KB |
| Large: an empty replica serves the head after it votes | 22 minutes at 15 million lands, extrapolated | 36 s. Two more runs, beside another benchmark, took 50 and 49 s | 30 s |
| Small: a daily `verify` | 723 s | 48, 41 and 43 s. Beside another benchmark, 54 to 58 s | 30 s |
| Small: a restore serves the head | 426 s | 147 s: 32 s to restore, 93 s to bootstrap, 21 s for the tree. On busier cores, 246 and 157 s | 120 s |

## The head's tree

I first tried to do without a copy, because a restored cluster has no peer with trees.

| Option | Result on the large trunk |
|---|---|
| Build the tree from the path index | Not built. The index describes the head, and a tree must be at a checkpoint. A path that changed in between needs a search of the history |
| Scan the lands in one pass, and collect up to 1 GiB of changes before building | 114 s at 2.2 million lands. I had expected 20 s. The thread waited behind the other kinds' commits for two thirds of that |
| Also pause the other kinds' backfills | 48 s at 5 million lands. Over half of the scan is cache misses in the map of paths. It still grows with history, and stays as the fallback |
| Copy from peers | 36 s, with both replicas on four shared cores, and in 200 MB of memory against 900 MB. It does not depend on history |

A copy takes three checkpoints, as a fast-forward does, so that recent numbers are readable. The backfill compares its own root with each copied one.
If they differ, the store is discarded and derived without a copy. Most of a copy's time goes into the peer's lookups, up to 16 for each node.

## `verify`

A check used to replay all lands into a map of files. It now compares each run of lands with the difference between the trees at its ends, and looks up the paths that the run left unchanged. Each range can then be checked alone.
One file serves both to resume and to keep daily runs short. Without it, `verify` still checks everything, as documented. Branches and tags are checked whole in every run.

Nine tenths of the time went into the replica's tree differences, so four of them now run at once. I have no clean measurement of that change by itself.

## Restore

158 proposed a weekly checkpoint in the backup. I did not build it: a backup is made through an ordinary client, which cannot read the state's rows, and it would then depend on their layout.

- A reused blob store is listed, and only the contents of the newest 100,000 lands are read. Skipping contents that were already read would have been simpler, but helps only a trunk that reuses contents, as the aged one does. A repair still reads everything.
- Reading, applying and flushing have a thread each. A bootstrap then took about 215 s, and about 120 s by extrapolation from a calmer run. Applying was the limit.
- Lands are applied in stacks of about 4,000, so each folder's index row is written once for each stack: 93 s. The rows are the same, but the digest differs from 0.1.0's, so bootstrap all first replicas with one version.

## The CPU for each land

Each round ran four builds side by side, for 40,000 lands on 1 million files. The figures are milliseconds of the replica's CPU for each land.

| | Three rounds |
|---|---|
| 0.1.0, with whole nodes | 0.66, 0.73, 0.65 |
| Differences | 0.85, 0.85, 0.83 |
| With each node's depth in the cache, and lands read by a scan | 0.81, 0.84, 0.78 |
| Also with `NODE_DELTAS_MAX` at 7, which is not merged | 0.79, 0.79, 0.76 |

158 expected the cached depth to remove the extra cost. It removes a fifth, and the rest is spread over many functions.
The best rate did not suffer in `ceiling` with 50,000 files, on the overloaded machine: alternately 463, 573 and 682 lands per second for 0.1.0, against 458, 673 and 697.

## What to do next

1. Age a trunk with `NODE_DELTAS_MAX` at 7. That halves the lookups that dominate both the copy and `verify`, for an estimated 0.26 KB a land.
2. Decode a backup's segments on several threads, which `restore` does on one.
3. Make [the run with 15 million lands](../docs/design/benchmarks.md#a-long-history). At 5 million, the replica had used at most 0.9 GiB of memory, and an empty one voted after 23 s, so step 6 is not urgent.

## The best rate of lands, on a quiet machine

Release 0.1.0 and commit 608050d9 ran `ceiling --files 50000 --rate 14000 --seconds 10` alternately on 32 cores, with the same three seeds.
Release 0.1.0 accepted 6,795, 4,961 and 5,878 lands a second. The newer code accepted 6,267, 6,013 and 4,751. The medians are within 3%, but the runs vary by more than a tenth.

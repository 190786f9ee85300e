# 158. Long histories: every tree stays readable, and recovery starts from a checkpoint

**Today** a replica stores each tree node as the difference from the node that it replaces, and deletes none. [185](185-recovery-of-a-long-history.md) tells what became of steps 2 to 4, and [216](216-the-git-index.md) what replaced step 5. Step 6 is not built.
[159](159-small-costs-of-a-long-history.md) has the independent fixes.

## The problem

The brief's company lands 15 million changes a year. A study of release 0.1.0 grew a trunk to 5 million lands, with 200,000 files unless stated. Landing and reading stayed fast, but these grew:

| | 0.1.0 | Target | Step |
|---|---|---|---|
| A replica's disk for each land, with 3 million files | 6.4 KB | 2.5 KB | 1 |
| An empty replica serves the head | 104 s | 30 s after it votes, with 3 million files | 2 |
| A daily `verify` | 723 s | 30 s | 3 |
| A restore into the existing blob store serves the head | 426 s | 2 minutes | 4 |
| A new Git gateway serves a shallow clone | 929 s, 18.5 GiB | 60 s, 2 GB | 5 |

## The design

Two things describe any part of history, and both exist already.

- A **checkpoint** is a number, its changeset id and its tree's root. All replicas choose the same ones. The root verifies every node, so a tree can be copied from anybody.
- A **range** is the lands between two changeset ids, as in a backup's segment. The ids verify every land in it, so a range can be checked or copied alone.

Whoever starts from nothing takes the newest checkpoint, serves the head, and does the ranges afterwards. Whoever repeats a job records the checkpoint at which it stopped.

1. **Old trees are differences** (built; see below). No checkpoint disappears, so the later steps need no rule about which ones they may name.
2. **An empty replica copies the newest tree.** Add two peer calls, for the newest checkpoint and for nodes by id. Accept a checkpoint only if its changeset id is in the replica's own state.
   Fetch level by level, verify each node against its id, and turn to the next peer after a failure. Then commit the cursor that a fast-forward commits, with a gap from land 1. The fast-forward stays for when no peer answers.
   The backfill must compare its root with the copied one, and discard the store if they differ. The other kinds have no hash to check a copy by, so derive them. 3 million files are 179 MB, or 1.5 s at 1 Gbit/s.
3. **`verify` keeps a record** of the range that it has reached on each replica. A full run resumes there. A daily run checks the new ranges and a thirtieth of the old ones in turn, since old bytes rot too.
4. **A backup holds a weekly checkpoint:** its tree nodes as ordinary objects, and the path index at that number. A restore loads both, ingests the earlier ranges as sorted rows without judging them again, and replays only the rest.
   It checks the contents of old ranges after the cluster serves.
5. **Gateways share a record for each range** in the blob store: the commit ids, and the Git ids of the new contents. A new gateway builds the head's Git trees from a checkpoint's listing and those ids, and checks them against the head's commit.
   It builds older Git trees on demand. A commit id depends on all earlier ones, so the very first gateway still reads everything once.
6. **Snapshots leave out old ranges,** which a new replica fetches after it votes. Do this last: the state is 0.7 KB a land, and voting took 20 s at 5 million lands. The index of change ids must stay in the snapshot, because the land rule reads it.

## Step 1: differences, and no pruning

The study proposed keeping one tree a week, and rebuilding older folders on demand. I expected to build that. Reading the code showed three obstacles, so it was never built:

- A mount saves its view on disk, and fetches nodes by id weeks later. So do the regional caches and mounts of 0.1.0. An id does not tell which folder at which number to rebuild.
- A view is a tree plus all later changes. A week is 1.4 million changes, and a view may have 400,000. Daily trees would fit, but I estimate 1.5 KB a land for them.
- The database deletes a file of large values only once all its values are dead, so deleting scattered nodes would free nothing.

A new node differs from its predecessor in one or two hashes. [`node_rows.rs`](../crates/server/derived/src/node_rows.rs) therefore stores it as an LZ4 block with the predecessor as the dictionary.

| Row | Key | Value |
|---|---|---|
| A node | `d` and the first 6 bytes of its id | The block, its depth from 0 to 15, and the base's 6 bytes unless the depth is 0 |
| A node whose short key another node has, and every node that 0.1.0 wrote | `n` and the id | The packed node |

Rows are never changed, and each read hashes the result. An upgrade derives nothing again, and frees nothing until `derived` is deleted. The cursor has version 2, so 0.1.0 derives its own trees after a rollback.
At 670,000 lands, the new code served the old rows 4 s after its start. The old code served the head within about 90 s of starting on the new rows.

These figures are from `trunkline-bench age --files 3000000`, on one replica with its data in memory. The machine was busy, so times are rough. Nothing was measured beyond 690,000 lands.

| | Whole nodes | Differences |
|---|---|---|
| All derived data at 300,000 lands (one run) | 1,915 MiB | 877 MiB |
| At 650,000 lands | 4,061 MiB | 935 MiB |
| That is for each land, without the 241 MiB of the first tree | 6.2 KB | 1.1 KB |
| The replica's CPU for each land from 300,000 to 650,000 | 1.1 ms | 1.7 ms |
| A checkout of 60,000 files from a restarted replica, at the head (three runs) | 0.46 to 0.49 s | 0.72 to 0.83 s |
| At half of the history | 0.49 to 0.60 s | 0.65 to 0.80 s |
| At land 22,000 | 0.37 to 0.42 s | 0.37 to 0.42 s |
| Through a regional cache, at the head | 0.46 to 0.67 s | 0.41 to 0.45 s |
| Through a regional cache, at half of the history | 0.58 to 0.79 s | 0.56 to 0.64 s |
| Lands accepted per second by six saturated cores, 50,000 files, seeds 1 to 3 alternately | 1,508, 1,721, 1,288 | 1,554, 1,229; the third run was cut short |

The size swings by some 200 MiB with compaction, which explains the first row. The state adds 0.4 KB a land here, and added 0.7 KB in the study. Real lands bring more new contents, which I estimate at 0.25 KB.

**The costs.** A node that is not in memory takes up to 16 lookups to read, at the head as in old trees. A new regional cache reads every node of the head that way.
It had the head's tree after 24.8 s and 10.6 s, against 11.2 s and 10.6 s with whole nodes, from a replica that was also backfilling. Data on a cold disk was not measured.
Writing a node takes three lookups, which dominate the profile; LZ4 is under 2% of it. That is 5% of a core at 80 lands a second, but it also slows a backfill. The peak rate of lands needs a measurement on a quiet machine.
If either matters, keep each node's depth beside it in the cache of decoded nodes, which saves two lookups, or lower `NODE_DELTAS_MAX`. I tried no other depth than 15.

## Each content stays its own object

The study also packed many contents into one object, with an index of offsets. Its figures are single runs, with contents of 2.8 KB:

| | Folder | Garage | SeaweedFS |
|---|---|---|---|
| Contents stored per second, one in each object | 14,500 | 170 | 1,530 |
| With 1,500 in each object | 239,000 | 19,900 | 38,500 |
| Reading 60,000 contents, one in each object | 2.4 s | 7 s, extrapolated | 11 s, extrapolated |
| Reading 60,000 scattered contents from packs | 2.4 s | **65 s** | 10 s |

Packs make Garage's writes 100 times faster, and its scattered reads nine times slower. Edits scatter every project over time, and reads are the main job.
The index would take 79 bytes a content, or 5.7 GB a year, and a cache could no longer find a content by its hash alone. A year's puts cost about $490 at Amazon's list price, so cost is no argument.
Such an object is also a packfile, which the brief rules out. Step 1 concerns only a replica's derived data, and changes nothing in the blob store or on the wire.

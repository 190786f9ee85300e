# 145. Prewarming new machines

## What holds today

After each checkout's listing, its node cache reports the folders to one regional cache. `trunkline prewarm` asks a regional cache for the files of the most popular folders, and fetches them at low priority.
[The CI guide](../docs/guides/ci.md#start-new-machines-warm) tells how to use it.

## The problem

A fifth of the machines are new at each burst. In a simulation they caused two thirds of its bytes, at about 1.1 GB each. Those bytes cannot be avoided without peers, but they can move to the time before the machine takes jobs.

## What to count

| Option | Why not |
|---|---|
| Requests for objects | Warm machines never ask for the most popular files, so this counts the unpopular ones |
| The entries of manifest requests | A project and a single file are both one entry. Expanding them is the work for each file that manifests are trying to avoid |
| Replaying recent jobs' selections | 2 GB would take about a hundred manifests, and would not come in the order of popularity |
| One path in 256, chosen by its hash, standing for the range up to the next | A project has about 3,000 files, and loses its first range unless the project before it is popular too |
| **Each folder's own files, as the node cache reports them** | Chosen. It is exact, and independent of how manifests are made |

These were judged on paper. A report is about 300 KB for 60,000 files (estimated), and travels in the link's idle direction. It goes to a random cache, so each cache has a fair sample, and a restarted one gets its share at once.
A new machine asks every cache how many jobs it has counted, and lists from one that has at least half as many as any other. That needs no file on the caches' disks, and no exchange between them.

A folder's rank is its reads for each file, and a job counts half as much after 1,000 more. Ranks are rounded to levels, and a level is in path order. Neighbours thus land in one bundle, and the cursor of a level and a path works on any cache.
Any reader can report made-up folders. That costs bounded memory, and at worst makes prewarming useless. If reading is ever restricted by folder, the list and its cursor must be filtered by token.

## Never delaying a job or a land

- A regional cache sends two prewarming responses of a token at a time. They pause while any job's response is being sent or is waiting, while the link is congested, and while lands queue.
- A paused response sends one object each second, so that its client does not turn to another cache. A whole batch each second, as waiting jobs get, would take 3% of a cache's link for 70 machines.
- The lists and the reports are charged to the pool of history queries, and not to that of reads.
- A node cache sends no prewarming request while it is fetching for anybody else. One request of at most 32 MiB, uncompressed, may already be under way.
- Objects are written as they arrive, and verified at their first use. Unpacking 2 GB would take about 10 s of CPU (calculated).

Tests show the pauses on both sides. Their effect on a full link has not been measured, because loopback has no such limit.
A prewarming request for an object that the regional cache lacks is fetched like a job's, from the same token's share of fetches.

## Results

Each row is one run of `halyard` on 3 million files, with two bursts, seed 1 and default sizes. Every answer was right. The machine's load was between 60 and 190, so the runs count bytes, and their latencies mean nothing.
"Regional" is what the regional cache sent on the wire, with manifests and without prewarming. "Lacked" is the contents that no earlier job had read on the machine.

| Machines | Version | Jobs | Regional, MB for each job | Contents fetched | Lacked | Prewarmed |
|---|---|---|---|---|---|---|
| Two, one of them new | Before [entry 144](144-a-node-cache-that-holds-the-head.md) | 61 | 34.2 | 30.7 | 31.7 | 0 |
| Two, one of them new | With prewarming of 2 GB | 61 | **11.5** | 7.1 | 31.7 | 64.0 |
| Five, one of them new | With prewarming of 2 GB | 168 | **8.9** | 5.1 | 14.2 | 21.0 |

The old version fetched no more than it lacked, because these machines have little memory and 8 GiB of cache. So the gain is prewarming's alone. Manifests are now about 40% of the regional bytes.

Prewarming moves bytes, and adds to their total. With five machines, jobs and prewarming together fetched 1.8 times what the jobs lacked. A new machine runs only about 13 jobs here, and would use more of its files in a longer life.
Prewarming 2 GB took 13 and 16 s in the second run. The regional cache's CPU for each job rose from 0.22 to 0.34 s there, which would be about 4 s for each new machine, but the load makes that figure rough.

In the third run, one machine stopped after 1.53 GB, and claimed to hold 2 GB. A file was counted each time that it was listed, and the likely cause is that a whole level had fallen in the ranking between two pages. Files are now counted once. The runs were not repeated.

## What is left

- Measure on separate machines, with many new machines that start during a burst.
- One machine has one request for objects under way, and writes it before it sends the next. Overlapping the two would shorten a start.
- A machine whose job fetches a file that prewarming has just asked for keeps both copies.

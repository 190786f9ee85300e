# 149. Manifests are encoded from the trees, and share their pieces

## What holds today

A checkout still asks for one flat manifest, in the format of 0.1.0. The regional cache writes it while it walks the trees, and keeps the encoded files of whole folders by their tree ids.
If the walk lacks a node, the cache fetches the selection's nodes level by level, and then walks once more. For a long list of paths, [the machine now walks the nodes itself](207-machines-list-long-selections.md).

## The problem

At the real size, 120 cache cores serve 1,000 jobs a second, so a job may cost 90 ms in all. Its manifest alone cost 42 ms for folders and 64 to 78 ms for a build graph's list.
At a trunk number from earlier in the day it cost 370 to 400 ms, which nobody had measured.

**The roofline.** A manifest of 60,000 files has 2.6 MB, and a core sends about 1 GB/s through TLS. That is 3 ms. A build graph's request and reply have 5.5 MB together, so 6 ms.
Its walk also visits about 8,000 nodes, with several misses of the CPU's cache for each.

## What each change gains

`cache_cost`, an example in `crates/client/client`, sends the jobs of a `halyard` trace to one cache that has 3 million files and 4 GiB of memory. The figures are the cache's CPU for 60,000 files.
The machine was overloaded, with a load average of 110 to 190 on 32 cores. Every version gave the same digest of all paths and content ids.

| | Folders | Build graphs | Old trunk numbers |
|---|---|---|---|
| Before (four passes) | 42 to 48 ms | 64 to 78 ms | 370 to 400 ms |
| Direct encoding, pieces and levels, for jobs that the cache has not seen (six passes) | 10 to 13 ms | 40 to 48 ms | 76 to 92 ms |

- **Direct encoding.** The old walk allocated a path for each file, and moved it through three lists. Splitting a long selection over four cores went away with it.
- **Pieces.** A piece is stored for the largest whole folder of at most 64 KiB, and not for its subfolders, so each file is copied into the cache once. A folder that the view's overlay touches is walked, and its untouched subfolders are pieces.
  Drafts and old trunk numbers therefore need no rule of their own. When the same jobs ran a second time, so that every piece was cached, folders cost 8 to 9 ms against 45 to 47 ms, and graphs 38 to 41 ms against 71 to 75 ms.
  Direct encoding was not timed without pieces.
- **Levels.** A walk starts over for each level of the tree that it lacks, which is 12 to 14 times for an old number. With encoding and pieces alone, passes over a whole trace, a tenth of whose jobs read old numbers, still cost 40 to 58 ms for folders.

A build graph's profile is now flat. A quarter of it is finding names in nodes, a fifth is lookups in the two caches, and a tenth is decoding the request's 30,000 paths. Most of that is waiting for memory.

**A whole job.** One run of `halyard` with two warm machines, two bursts and no new machine took 7.95 MB from the cache for each job, and 0.14 s of its CPU beyond what the lands cost. The target is 0.09 s.
That run shared its cores with compilers, and its jobs took 23 s at the median. The parts above add up to about 0.05 s for its jobs, and we have not explained the rest. Repeat it on a quiet machine, with new machines.

## The other design: the machine keeps tree nodes and walks them

The example `walk_on_the_machine` (commit 41281758) built it as an experiment. One machine ran 70 jobs, half of them build graphs, 276 lands apart. That is its share of `halyard`'s traffic. It started empty and never evicted a node. This is one run.

| For 60,000 files | Bytes | The cache's CPU | Round trips | Time on loopback | Memory on the machine |
|---|---|---|---|---|---|
| **Manifest from pieces (kept)** | 3.4 MB | 26 ms | 1 | 44 ms | None |
| The machine keeps nodes | 1.1 MB | 7 ms | 12 | 48 ms | 164 MB, and growing |
| The same, on a new machine | 4.4 MB | 20 ms | 14 | 70 ms | None |

We had guessed that 400 changed files a second would make most kept nodes useless. They do not: **this design saves a lasting machine 2.3 MB of its 18 MB, and 19 ms of the cache's 90 ms.** It lost for now because:

- It takes 12 to 14 round trips, each of which waits in the queue of a congested link. A developer who is 40 ms from a cache would wait half a second, and a deep folder has no bound.
- Every job downloads the view's whole overlay. After a land of 30,000 files that is about 3 MB, however small the job.
- A new or single-use machine fetches 30% more bytes, and a job of scattered files fetches whole folders.
- Manifests must stay for 0.1.0 and for differences, so it would be a second mechanism.

## What to do next

If the links remain the limit, build the mix. The regional cache runs `TreeLevel` over the selection, and answers with the ids of those nodes and the selected part of the overlay: about 0.25 MB.
The machine fetches the nodes that it lacks in one more round trip, and walks them. That keeps most of the saving with two round trips. It was not built.

A cheaper step is to send a selection's paths as differences from each other, as the reply does. That would shrink a graph's request from 2 MB to about 0.6 MB.

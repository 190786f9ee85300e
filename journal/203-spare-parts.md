# 203. Arranging a tree from spare parts

## What holds today

- A finished job's tree is cut into *spare parts* of up to about 2,048 files. Each folder of a new tree starts as the spare folder that is nearest in size, and only the difference moves.
- Spare parts may fill seven eighths of the memory limit. The least used go first, and no job waits for their removal.
- A checkout that finds the memory full waits while trees are being built or read. One that finds too few parts waits for trees that have just been released.
- The EROFS image and preloading stay, because nothing has replaced them.

## The problem

[On a fleet](175-halyard-on-separate-machines.md), 4 cores got 13 jobs in 10 s, and each cost 4.6 s of CPU time. [The earlier trees](138-trees-that-jobs-inherit.md), last seen in the parent of commit 43be8637, suited one warm job.
A folder was inherited only if it matched exactly, so one edit or a build graph made each sibling move singly. Whole trees were evicted, oldest first, beyond half of the memory.

## What each step costs

A throwaway C program timed 60,000 files in 6,600 folders, four times. The host was busy, and had 7 million cached names, as a host beside a large blob store does. The figures are seconds of CPU time.

| Step | s |
|---|---|
| Read from a tmpfs | 0.36 to 0.47 |
| Read through a new overlay, and free it | 1.4 to 1.7 |
| The same, over files with two links | 1.1 to 1.4 |
| The same, over redirects to shared folders | 1.6 to 2.0 |
| Make a tree of hard links, and remove it | 0.56 to 0.75 |
| Move each file, by a rename or by a link | 0.6 to 0.8 |
| Make, fill and free the files | 1.2 to 1.7 |
| The same, by copying from another tree | 1.5 to 2.1 |
| Set each file's time, or `stat` it | 0.08 to 0.13 |

A model of the benchmark's jobs gave the share of a job's files that must be unpacked, with a memory limit of 4 GiB. Each cell has eviction by age, and then by use.

| Jobs at once | Private, half kept | Private, all kept | Shared, all kept |
|---|---|---|---|
| 1 | 22%, 18% | 12%, 10% | 11%, 10% |
| 2 | 30%, 24% | 19%, 16% | 11%, 10% |
| 4 | 35%, 31% | 31%, 28% | 11%, 10% |
| 8 | 46%, 45% | 45%, 45% | 12%, 10% |

**We had expected a shared pool of hard links to win.** But it needs an overlay, and the overlay costs more than sharing saves. These tables put it at 2.0 s for a job, against 2.4 s for private trees beneath an overlay,
and 1.4 s for [private trees without one](204-checkouts-in-memory.md). Its link counts and shared times would have kept it from being the default. So it was not built. Redirects make reading slower than the links that they save.

## Results

A script replayed three bursts of one `halyard` machine on 4 cores and 3 million files, with no lands. The bundles were warm. These are the second and third burst of one run each, at a host load above 100.
Each cell is for 60,000 files. CPU time is that of the commands, the reader and the node cache.

| | Before | Spare parts | And no overlay |
|---|---|---|---|
| CPU time, s | 3.55, 4.05 | 2.99, 2.77 | 1.71, 1.61 |
| Of that, in the node cache | 2.07, 2.58 | 1.53, 1.43 | 1.29, 1.14 |
| The slowest job, s | 3.8, 4.2 | 3.4, 3.6 | 1.8, 1.0 |
| CPU time on an empty machine, s | 3.81 | 4.25 | 2.66 |

Renames now take 0.03 s for a job. We did not separate the arranging from the larger limit and the order of eviction, except in the model. An empty machine gains nothing from spare parts, and its figures vary by a quarter.

- **Waiting for released trees** lowered `job-cost --held 95` with `--reuse` and `memory` from 2.8 s to 1.5 s, in one run each.
- **Waiting while trees are built** ended the fallback to an image, which 3 of 6 bursts on 2 cores had shown.
- **A limit on the trees that are built at once gained nothing,** and was not kept. With no limit, two and one, an empty machine of 2 cores inherited 26%, 30% and 26% of its files. The memory limit makes checkouts take turns already.
- **Removing the image would lose.** With no memory, a warm job costs 3.3 s with an image, and 6.9 s as plain files.

## The roofline, and what to do next

A missing file costs more than anything else. For 60,000 that come from the network, making and filling take 1.2 s, freeing 0.6 s, zstd 0.6 s, BLAKE3 0.2 s, and receiving and storing 0.3 s. Less than a tenth of that is our own code.
So a job that lacks all its files cannot reach half of release 0.1.0's time with one tmpfs file for each.

1. Run one after another, the jobs of a first burst inherit 60% of their files, and together only 30%. The job that is still reading holds the popular ones. A tree could unpack first what no running job holds, and then look for spare parts again. We estimate 0.2 s.
2. An overlay's tree comes back only after the kernel has synced the disk, unless it is `volatile`.
3. An overlay's command still gets and stores the listing, for 0.07 to 0.13 s. Without it, a developer's first `status` would need the cluster.

# 170. Where a busy host's time goes

## What holds today

[Spare parts](203-spare-parts.md) have since replaced the idle trees, and changed how files move and are evicted.

- A new tree is compared with the idle trees in one walk, because all are in path order.
- Single files move between trees by a link and an unlink, on several threads. Only folders are renamed.
- Eviction runs beside the making of a tree, and no longer before it.
- **None of this has measurably lowered a job's CPU time.** It removes serial steps, and its effect on the p99 of `dense` has not been measured on a quiet host.

## The profile

`dense --burst-jobs 15 --past-jobs 20 --spacing-s 15` ran on 20 shared cores with 400,000 files, before these changes. The node cache took 1.6 s of CPU time for a job.

| Share of the node cache | Work |
|---|---|
| 19% | Making and filling files and folders in the tmpfs |
| 13% | Freeing overlays, with the kernel's deferred work |
| 12% | [Preloading](139-the-kernels-table-of-inodes.md) |
| 11% | Unlinking, for eviction and for preloading |
| 10% | zstd (8%) and BLAKE3 (2%) |
| 9% | Renaming inherited files |
| 5% | Setting times |
| 4% | Asking each idle tree's hash table for each file |

Two of these are serial for the whole machine. Renames take the tmpfs's one lock, and cost 0.15 s for a job, so six jobs a second come near its limit. The search held the lock of the idle trees for 0.06 s.

## Results

In a second profile, the search took 135 samples, and at most 145 more for comparing names, against 815. The host's load was above 150 during that run, so its times cannot be compared.

`job-cost --held 95 --kinds graphs` ran alternately on 4 cores of that busy host. The figures are seconds of CPU time in three runs.

| | At the start | With [attributes from the listing](bugs/job-resume-reuse-and-the-warning-about-attributes.md) | And without the serial steps |
|---|---|---|---|
| The command | 0.63, 0.56, 0.59 | 0.10, 0.09, 0.10 | 0.08, 0.12, 0.11 |
| A lone job | 2.21, 2.00, 2.20 | 1.98, 1.81, 1.90 | 1.90, 1.99, 1.74 |
| Each of four jobs | 3.09, 2.80, 2.62 | 2.71, 2.72, 2.96 | 2.76, 2.59, 2.74 |

The old search for attributes had made some of the overlay's inodes, so about half of its time has moved to the reader.

## The roofline, and what was not built

A warm job now spends 1.2 s reading through its overlay, 0.6 s in the node cache and 0.1 s in the command. Reading a plain tmpfs takes 0.44 s. So a job cannot reach 1 s while it has a new overlay.

| Idea | Why it was not built |
|---|---|
| Copy a file from a running job's tree | We had guessed that unpacking dominates. It is a tenth, and a copy is not free |
| Share folders between running jobs, through redirects | Shared files cannot have each job's own time, so `make` could keep stale output |
| Keep more idle trees during a burst | It would exceed the node cache's capacity |
| Stop sending the listing to the command | It saves at most the command's 0.1 s, and `release` without `--force` would need the cluster |
| Give the job its tree with no overlay, and find its changes with fanotify | **This is the next design to build.** We estimate 1.1 s for a warm job. The job's writes would stay in memory, so it needs a switch |

A profile of `checkout --reuse --method plain` on ext4, with the checkouts and releases around it, puts 42% of the command's time into `unlinkat`, 40% into making files and 4% into listing and `stat`.
Its cost is therefore the file system's own. With 95% of the bytes held, a job took 3.3 s for folders and 5.6 s for a graph, in one run.

## On a quiet machine

`dense` then ran three times with 3 million files, at commit 1d556ab3. [Entry 253](253-the-release-against-its-predecessor.md#each-run) has the figures.
With 60 jobs the scaled p99 was 3.6 to 8.3 s, against 6.2 to 8.9 s at commit c4d664a8 with other seeds. So removing the serial steps gained nothing that these runs can show.

The standard burst ran at commit 68cd39a0 and release 0.1.0 alternately, as `run burst --scale 0.05 --bursts 3 --regions 3` on one machine. No answer was wrong.
A job cost 324, 386 and 298 ms of CPU time, against 458, 378 and 365 ms.

# 47. Six tries at lowering a job's CPU cost

## What holds today

The experiments that were dropped here are still dropped. Segments in memory are now the default for a cache of any size, with a limit of their own.
The second copy of a large file's pages, which the last section names, was removed by [a later decision](067-one-copy-of-each-file.md).

## The problem

The slowest jobs are those that
[run at the same time as other jobs on two cores](038-overlapping-jobs-and-shared-images.md), so the p99 follows a job's
CPU cost. We profiled such simultaneous jobs on fresh 2-core machines. A job cost 220 ms of CPU, spread thin. The table
is in ms:

| Zeroing fresh pages | Overlay lookups and listings | Opening, reading, closing | Unpacking and hashing | Unmounting | Commands | Network | All else |
|---|---|---|---|---|---|---|---|
| 46 | 27 | 27 | 20 | 20 | 9 | 9 | 62 |

A timeline showed that the checkout of a job that ran alone took about 45 ms. Of those, 25 to 30 ms were the network
transfer, at 250 MB/s. Reading the files took 45 to 70 ms.

All trials below ran the same jobs with every variant, on six such machines against one server. Each figure is the
change in the geometric mean, with one standard error. Where variants ran one after another, **runs of the same code
differed by up to 4%**, which is more than those errors.

## Kept: a small cache keeps its segments in memory

Unmounting an overlay syncs the file system beneath it, including the segments that the job has just written. We knew
that, and had found that [it cost a 2-core machine no time](029-checkout-methods.md#durability-has-a-price). But we had
not counted the bytes. We ran the jobs of 29 CI machines and the servers on one host. There, 729 jobs wrote
**20,011 MiB** to the disk, against 560 MiB with `volatile`. The p99 of lands was 78 ms, against 28 ms (one run each).
The disk writes 600 MB/s, so that host could not have served many more than those 30 jobs a second.

| Option | Verdict |
|---|---|
| `volatile` as the default | It ignores `fsync`, so edits could be lost |
| Unmount later, once the segments are evicted | Any other job's unmount on that disk would write them. Not built |
| Segments in memory first, whatever the capacity | A large cache would tie up memory and write nearly as much. Not built |
| **In a private tmpfs, if the whole cache is small** | Chosen. Segments never outlived the daemon, so nothing is lost |

We made alternating runs on a quiet host (`b393457:reports/one-host-burst.md`), with this and other changes. Jobs then had a
p99 of 330 to 360 ms, against 376 to 1,578 ms before. Lands had a p99 of 33 to 35 ms, against 106 to 1,010 ms. On the
2-core machines, with jobs arriving at random, the change moved a job's CPU by -6.0 ± 0.4% and its time by -1.9 ± 1.1%.
The price is memory that the kernel cannot reclaim, at most twice the cache's limit. Segments are kept in memory only if
that limit is at most 1 GiB, and at most a sixteenth of the available memory. A cache at the default of 8 GiB gains
nothing.

## Dropped: memory kept ready (803f3f9)

These VMs hand free pages back to their host, and touching such a page again traps to the host. So in this trial an idle
daemon touched up to 256 MiB of memory, and freed it when a job arrived.

| Time until read | A lone job | Three at once | Random arrivals, 1.6 a second |
|---|---|---|---|
| 192 MiB, touched by hand outside the daemon (arithmetic means) | | -24% | |
| 96 MiB, on top of the early mount below | -8 ± 3% | -15 ± 3% | |
| 128 MiB | +4 ± 5% | -4 ± 2% | **+12 ± 2%**, and +11% with segments in memory |
| 256 MiB | +3 ± 2% | -4 ± 2% | +5%, with segments in memory |

**Two wrong guesses.** First, the 46 ms for zeroing pages seem to have been a new machine's first touches of its memory.
After half an hour's use, a similar profile showed about 7 ms. Second, our trial had paused after each batch of
simultaneous jobs. That gave the daemon a quiet moment to touch memory again, which real arrivals do not give it. With
jobs at random times the gain became a loss. Every later trial used random times.

## Dropped: mounting while the contents arrive (24a5d58)

We had [tried this over loopback](029-checkout-methods.md#tried-and-dropped), and guessed that it would win behind a
real link. This time the overlay was assembled from the fetch's plan, where the job could not yet see it. Meanwhile a
thread of low priority loaded its inodes.

| Two runs | The reading only | A lone job | A lone scattered job | Three at once | CPU |
|---|---|---|---|---|---|
| Change | -5.5%, -5.1% | +1.0%, +1.9% | -1.0%, -0.1% | +4.0%, +1.8% | +4.5%, +4.3% |

The reading got shorter, and the checkout got longer by as much. The network transfer leaves less than one core idle,
and simultaneous jobs leave none. The change added 300 lines, in which a mistake would have served zeros.

## Dropped: smaller changes, never committed

| Under random arrivals | CPU | Time until read |
|---|---|---|
| No preloader | -6.0% | +11.2 ± 1.4% |
| The preloader loads small files' pages too | +5% | +1% |
| The preloader only looks up the files that the machine already had; or skips them | +2.2%; +0.7% | +4.1%; +1.5% |
| Unpacking threads not pinned; or at nice 10 | -0.6%; +3.3% | +0.5%; +2.3% |
| Segments of 384 KiB, so that less is left to unpack after the last byte | -3.2% | -5.2 ± 1.4% |
| To confirm that: 256 and 512 KiB, twice each | +2.3 to +8.7% | +0.6 to +3.5%, where 1 MiB again gave +4.1% |

## Not built: rebuilding a folder's image after lands

We had named this as the next step, since most lookups are in folders that are merged from two layers. To find the most
that it could gain, we ran with no lands at all. That also saves fetching the landed files and building the top layer. A
job then took 9.3 ± 1.7% less time and 6.1% less CPU. Rebuilding could win only a part of that, and must first load the
folder's inodes and pages again.

## What is left

No single remaining cost is more than a seventh of a job's CPU. A job still creates an overlay inode for each file, and
copies the bytes that it lacked twice. Ending either cost needs a change to the kernel: a writable view that shares its
inodes, or an EROFS that shares its pages with the segments.

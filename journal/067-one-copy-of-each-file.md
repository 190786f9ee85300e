# 67. One copy of each file's pages, and one image for each job

## What holds today

- A node cache that may mount keeps uncompressed contents in a private tmpfs. Each object of over 8 KiB has a file of its own there. Smaller objects lie
  back to back in segments. `TRUNKLINE_CACHE_MEMORY_BYTES` limits that memory, and what does not fit lies in segments on the disk.
- An overlay checkout has one EROFS image, which holds only names and inodes. A small file's inode points into a segment. A large file's inode redirects to
  the tmpfs, which overlayfs uses as a *data-only layer*. All jobs thus read the same pages. This needs Linux 6.16.
- Jobs share no images. A thread [preloads](080-the-preloaders-pauses.md) each new image while a core is idle. A released overlay is unmounted once a core is idle, or after at most 1 s.
- The times of large jobs below are lower than a new machine gives. [Decision 79](079-pages-that-the-host-took-back.md) explains why, and measures the tree in a tmpfs again.

**All the targets were missed.** A job of 60,000 files costs 7 to 17% less CPU time, where the target was 50%. The slowest of three overlapping jobs takes about a fifth less time.
The standard burst's jobs are no faster. The bottleneck is the kernel's work for each file, which [the floor](#the-floor) describes.

This replaces parts of decisions [28](028-node-cache-segments.md), [29](029-checkout-methods.md), [38](038-overlapping-jobs-and-shared-images.md) and [47](047-six-tries-at-a-jobs-cost.md).

## The problem

In the workload `real-size`, a job reads 60,000 files with 590 MB. At 914f062 such a job cost 5.5 s of CPU time, and the p99 was [9.8 s](066-hard-bursts-starting-point.md).
The targets were a p99 of 4 s, half the CPU time, and two thirds of the standard burst's p99.

We profiled whole machines with 2 cores at fd49c4d, which still had the old design. The figures are CPU milliseconds for one job, from one run each:

| | A job of whole projects | A job of scattered files |
|---|---|---|
| Writing segments | 640 | 910 |
| Reading, which copies each page from its segment into the image's page cache | 1,110 | 2,260 |
| *Of these two, zeroing fresh pages* | *1,160* | *2,430* |
| Decompressing; hashing | 440; 210 | 480; 230 |
| Unmounting | 620 | 720 |
| The network tunnel and kernel workers | 340 | 420 |
| All, including lookups and opens | 5,820 | 8,220 |

The largest item was fresh memory. A job touched each byte's page twice, once in a segment and once in EROFS, and these virtual machines trap when they touch a page that their host has taken back.

## The floor

A short C program built each candidate for one real job (60,004 files, 591 MB, 179 MiB compressed) and ran the benchmark's reader on it. The program started with the compressed objects in memory,
and hashed nothing. The figures are CPU seconds on 2-core machines, as the range over all runs. Equal runs differed by up to a third.

| How the job gets its files | Decompress and write | Read | Unmount and free | All |
|---|---|---|---|---|
| Only decompressing | 0.6 | | | 0.6 |
| A tmpfs of the job's own, with no overlay | 1.2 to 1.7 | 0.3 to 0.5 | 0.3 to 0.4 | 1.8 to 2.6 |
| An overlay on a tmpfs of the job's own | 1.2 to 1.5 | 0.8 to 0.9 | 0.6 | 2.6 to 3.0 |
| An image that points into segments (the old design) | 0.8 to 1.6 | 1.2 to 3.0 | 0.6 to 0.8 | 3.0 to 4.6 |
| An image that points at compressed objects | 0.6 to 0.8 | 2.4 to 3.2 | 0.6 to 0.8 | 3.6 to 4.9 |
| An image that redirects every file to a tmpfs | 1.1 to 1.6 | 1.0 to 1.5 | 0.7 to 1.0 | 2.7 to 4.1 |
| The same, but only for files of over 4, 8 or 16 KiB | 0.9 to 1.2 | 1.0 to 1.6 | 0.6 to 0.8 | 2.5 to 3.6 |

Hashing adds 0.2 s to each row, and receiving the bytes adds about 0.45 s. A job that lacks all of its files thus costs at least 2.5 to 3.2 s, even with no overlay and no cache.
That is already half of the starting point. An overlay adds about 0.7 s, because it makes and frees an inode for each file, and it is what makes a shared tree writable.
In `real-size` a job lacks about three quarters of its bytes, since it reads 30% of the repository and the cache may hold 10%.

## The two designs that we built

**Compressed segments** (34af32b, removed in b51988e). Segments hold the objects as they arrived. The image points at each zstd frame with one of EROFS's encoded extents, and the kernel decompresses it.
The node cache still decompresses each object once to verify it. The same capacity then holds three times as many files.

**One copy in memory** (44b5578 and de53773, chosen) is described at the top.

A script replayed jobs from the benchmark's traces on four machines with 2 cores, against two regional caches on one machine with 4 cores. It ran the builds in random order, each time with a new
node cache, and compared the readers' fingerprints. Nothing landed meanwhile. CPU time is that of the whole machine, for each job. Each figure is a mean over the machines, in seconds.

| `real-size` | One job: time, CPU | One scattered job on an empty machine | Three jobs 0.5 s apart: the slowest, CPU |
|---|---|---|---|
| 914f062 | 3.0, 5.2 | 3.4, 5.5 | 7.0, 4.6 |
| Compressed segments | 5.0, 5.4 (three machines) | 4.9, 5.8 | 8.0, 5.5 |
| **One copy in memory** | **2.8, 4.3** | **3.5, 5.1** | **5.7, 4.2** |
| The same, without the preloader | 2.9, 4.0 | 3.7, 4.9 | 5.5, 4.2 |
| The same, with the preloader, unmounting at once | 2.6, 4.2 | 3.3, 5.2 | 5.8, 3.9 |
| *Later, twice on each of two machines:* 914f062 | 2.8, 5.0 | 3.1, 5.3 | 6.8, 4.7 |
| **One copy in memory** | **2.4, 4.3** | **2.7, 4.7** | **5.3, 4.2** |

The times are noisy, because the machines shared one server. The slowest of three jobs took 4.8 to 9.1 s at 914f062, and 4.4 to 7.1 s with the chosen design.

Compressed segments fetched a fifth less for the three jobs (85 against 110 MB each), but reading took twice as long or more. Every byte is decompressed twice, and the second time is in the job's single thread.
EROFS also searches the list of devices for each extent, and we did not measure how much that adds. We did not go on to check whether a crafted frame can make the kernel's decoder give other bytes than ours.

| The standard burst's jobs, 250 of them, in ms | Checkout | Read | The slowest tenth, mean | CPU |
|---|---|---|---|---|
| 914f062 | 99 | 77 | 292 | 248 |
| **One copy in memory** | **89** | **87** | **290** | **264** |
| The same, without the preloader | 102 | 95 | 328 | 249 |
| The same, with a preloader that loads no pages | 104 | 94 | 342 | 270 |
| Without the preloader, unmounting at once | 98 | 98 | 350 | 253 |

Small jobs gain nothing, and they cost 6% more CPU time. They touch little fresh memory, and at 914f062 half of their folders came from images that were already loaded.
A further 31 jobs on one machine were a tenth slower than at 914f062. These runs favour 914f062 somewhat: with no lands its shared images needed no layer of changes, which [saves it about 9% of its time](047-six-tries-at-a-jobs-cost.md).
Compressed segments took 173 and 183 ms to read on two machines, where 914f062 took 90 and 100 ms.

## Why we chose it

It helps where the jobs are largest and overlap, and the path of a checkout is simpler. Gone are the shared images with their differences and whiteouts, the rule that kept an old file from looking
old, the count of running jobs, the pinned threads and the early writes. The code that makes lower layers went from 985 lines at 914f062 to 506, and the node cache from 2,074 to 1,852.

It has these costs:

- The memory cannot be reclaimed. If the node cache is killed, its whole tmpfs stays until the last overlay that uses it is unmounted.
- Overlayfs looks a data file up only when a job opens it. The node cache must therefore keep the file until the kernel has freed the overlay, and must not remove it when it stops.
  Names are never used twice, so a mistake here would give an error and not other bytes.
- With all contents on the disk, jobs are slower than at 914f062, because they no longer share images. In one run on one machine, the standard burst's jobs took 164 ms against 129 ms
  at the median, and the slowest of three large jobs took 5.9 s against 4.9 s.
- A job that repeats an earlier job exactly no longer finds its inodes loaded. We did not measure that case again. [Decision 29](029-checkout-methods.md) measured 4.5 against 2.7 times the cost of reading.

## Smaller choices

| Tried | Result |
|---|---|
| A file of its own from 4 KiB instead of 8 KiB | No difference beyond the noise. A lower limit is not possible, because overlayfs does not redirect symlinks |
| No large pages in the tmpfs | 7 to 9% more CPU time for the standard burst's jobs |
| Pinning the decompressing threads to cores | No gain, so the node cache uses `rayon` |
| Preloading through the overlay, from the far end of the listing, as before | About as fast as preloading the image. But it keeps the mount busy, and a test's `umount` failed on a loaded machine. We removed it, and the table above brought preloading back |
| Counting running jobs to find an idle core | Replaced by the number of runnable threads in `/proc/loadavg`, which needs no state |

**A wrong guess:** from the profile, we expected half the fresh pages to save over a second for each job. In the tables above, the saving is 0.4 to 0.9 s. The cost of a fresh page varies widely with what the machine did before,
and a file in a tmpfs is not free to make and to remove.

## Not built

- **Reading while the bytes arrive.** A job would have to block on a file that is missing. A second data-only layer, served through FUSE, could do that safely. But `checkout` would then succeed before
  it knows that it can, and a checkout would no longer outlive the node cache. It saves no CPU time, so it would help a lone job and not the overlapping jobs that set the p99.
- **Building images in the regional cache.** Building and mounting an image takes 20 to 80 ms of a job's 4 s.
- **A tree of hard links in the tmpfs,** in place of the image. It would save one inode for each file, but every file would show several links, and `gzip` refuses such files.
- **Sharing images as well as pages.** It would win back what small warm jobs have lost, at the price of the code that we removed.

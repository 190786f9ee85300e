# 79. Pages that the host took back, and what else a large job costs

## What holds today

- The node cache keeps no reserve of memory. We built one (ab49cfb) and removed it (f849bcf). It made a lone job of 60,000 files 23% faster, but it did not help the overlapping jobs that set the p99.
- The storage of [decision 67](067-one-copy-of-each-file.md) is unchanged. A tree of files in a tmpfs costs as much CPU time as the EROFS image does.
- **The targets for `real-size` are still missed.** Even with no cost for fresh pages, a job takes 3.5 to 3.8 s of CPU time, and the target is 2.75 s. Most of that time is the kernel's work for each file.

## The problem

On 32 machines the median `real-size` job took 4.2 s, and the p99 was 6.5 to 10.9 s (`b393457:reports/fleet/1921329/README.md`). But a lone job had taken only 2.4 to 2.8 s in the trials for decision 67.
We suspected a plain bug, such as eviction or unmounting that competes with the job.

All figures below are from virtual machines with 2 cores, and one server with 4 cores. The script of decision 67 replayed the jobs, and nothing landed meanwhile.
The same code takes up to twice as long on one machine as on another, so every machine ran every variant of a table, in random order.

## Why the fleet was slower

These machines return free blocks of 2 MiB to their host after about 2 s. The next use of each page then traps to the host. We call such a page *fresh*.
A short C program timed the first touch of 600 MiB on four machines:

| | Small pages, ms | Huge pages, ms |
|---|---|---|
| Memory that was freed just before | 240 to 288 | 30 to 44 |
| Memory that was freed 6 s before | 1,294 to 1,787 | 1,399 to 2,143 |

A fresh page thus costs about 10 µs, or 2.5 ms for each MiB. That is about twice the cost of decompressing the same bytes. Huge pages do not help.

On new machines, four lone jobs took 3.8 to 4.2 s, as on the fleet. Half an hour of trials later, such jobs took 2.3 s on average.
Our explanation is that use fragments a machine's free memory, and the host cannot take a block that is partly in use. The earlier trials had run job after job on the same machines.
Only [the preloader](080-the-preloaders-pauses.md) had a fault. This profile shows two of the slow jobs, in CPU milliseconds of the whole machine:

| | Machine 1 | Machine 2 |
|---|---|---|
| Zeroing pages, which includes the traps | 1,890 | 1,990 |
| *Without that zeroing:* the job's reader | 1,260 | 1,340 |
| Decompressing; hashing | 650; 220 | 660; 240 |
| Unmounting | 560 | 610 |
| The preloader | 400 | 390 |
| The network tunnel and kernel workers | 400 | 340 |
| Creating and writing the cache's files | 300 | 320 |
| All else, including the profiler | 1,210 | 1,240 |

The manifest arrived after 0.13 to 0.25 s. Building the image and mounting took 0.05 to 0.15 s. Both cores are busy for the rest of the checkout.

## Tried: a reserve of blank pages

The reserve allocated as many blank pages as a released job had freed. It freed them again just before the next job needed pages, and the kernel hands out the most recently freed pages first.
The measured builds had the logic of ab49cfb, with switches for the trials.

The table gives means over eight machines, in seconds. Memory was compacted before each trial, so that more pages would be fresh. "Warm" means that another job had ended about 5 s before.

| Time of the slowest job; CPU time for each job | One job, warm | Two jobs 0.5 s apart, warm | Two jobs 0.5 s apart, empty machine |
|---|---|---|---|
| 594836e | 3.05; 4.85 | 4.57; 4.45 | 4.92; 4.63 |
| Requests of 16 MiB, a preloader of 3 s, and unmounting up to 4 s late | 3.10; 5.26 | 4.70; 4.70 | 4.90; 4.79 |
| The reserve, with those requests and that preloader | **2.34**; 4.57 | 4.45; 4.91 | 4.83; 5.25 |

The reserve holds one job's pages, and an empty machine has none. Filling it also meets fresh pages, so it saves no CPU time. We tried three ways to hold the pages:

| The reserve's pages | CPU time to fill it after one job |
|---|---|
| Anonymous huge pages, which the kernel may reclaim | 1.3 to 1.4 s. A job leaves few whole blocks behind, so most huge pages were fresh |
| The page cache of a sparse file | 1.2 to 1.4 s with readahead. With `fadvise` it took 0.6 to 0.8 s, but the next job still met many fresh pages |
| Files of 64 KiB to 1 MiB in a tmpfs | 1.0 to 1.3 s |

To find the most that any reserve could gain, a helper process fragmented 3 GiB of memory on purpose, so that the host could take none of it back. This is a later series than the one above.

| Time of the slowest job; CPU time for each job | One job, warm | Two jobs 0.5 s apart, warm |
|---|---|---|
| No reserve | 2.30; 3.82 | 4.01; 3.88 |
| A reserve of 1.9 GiB, filled ahead | 2.49; 4.41 | 3.58; 3.81 |
| Fragmented memory | 2.31; 3.80 | 3.46; 3.46 |

In the standard burst's jobs, fragmented memory saved about 4% on six machines, and a reserve saved nothing.

We removed the reserve. It does not lower the p99 or the CPU time, it ties up as much memory as a job uses, and that memory lies outside the cache's capacity.

## Measured again: a tree in a tmpfs

Decision 67's table suggested that an overlay on a tree of ordinary tmpfs files is cheaper than the image. We ran its C program again, alternately on two machines, and left out the first run on each, which met fresh pages.
The figures are CPU seconds for 60,000 files.

| The lower layer | Decompress and write | Read | Unmount | Free the files | All |
|---|---|---|---|---|---|
| The image, with large files in a tmpfs (today) | 0.84 to 1.17 | 1.33 to 1.57 | 0.59 to 0.74 | 0.10 to 0.14 | 2.92 to 3.63 |
| A tree in a tmpfs | 1.29 to 1.67 | 0.95 to 1.06 | 0.19 to 0.26 | 0.39 to 0.47 | 2.95 to 3.44 |
| A tmpfs with no overlay | 1.40, 1.71 | 0.43, 0.55 | | 0.40, 0.44 | 2.23, 2.70 |

The tree only moves work from reading to writing. With a compressed cache it would also have to decompress and write the files that are hits today. So we did not build it into the product.
A tmpfs with no overlay is cheaper, but it would keep a job's own writes in memory.

Giving every file a memory file of its own, so that jobs share all pages, was slower in the product. Small jobs took 14% more CPU time on one machine, and no more on another. Two overlapping large jobs took 7 to 10% more.

## Not built

- **Sharing whole folders of a tmpfs between jobs.** A hit would then cost 1.2 to 1.3 s for 60,000 files, against 2.1 to 2.4 s today. We estimate 15% less CPU time for `real-size`, and no gain in the work that a small job waits for.
  Shared files would keep old modification times, and the image would have to stay for when memory is full.
- **Serving compressed contents through FUSE, past the page cache.** Only this would avoid most fresh pages. But it adds about three round trips for each file, and a checkout would no longer outlive the node cache.
- **Overwriting evicted files in place.** A job can keep a reference to a page in a pipe, and would then read another job's bytes.

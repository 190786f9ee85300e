# 29. Plain files or an overlay for a checkout

## What holds today

A checkout of many files is an overlay [if it asks for one](536-overlays-on-request.md) and the system allows it: a read-only EROFS image that points into the node cache, with overlayfs on top for the job's writes. Otherwise the files are written one by one.
Since [a later decision](067-one-copy-of-each-file.md), jobs share pages instead of images, the preloader visits the image instead of the overlay, and no threads are pinned.

## The problem

Writing and removing a job's files costs six to eight times as much CPU as reading them. The target is that checkout, read and release
together cost at most 5 times the CPU of the reading alone, and the stretch goal is 2 times. The p99 must also be low on two cores.

## What was built

1. **Plain** (`aa7a129`, and still the fallback): every file is written, on both cores, from the node cache's *segments*, the files that hold its cached contents.
2. **Overlay** (`e9ab926`): an EROFS image of inodes only, whose files point into the segments as extra devices, under
   overlayfs. Making it takes 4 ms for 4,000 files.
3. Overlay, with the idle core **preloading** it (`b4355d6`).
4. Overlay, **sharing** a recent job's mounted image (`c37476d`), with the differences and whiteouts in a second image. This is the default.

All figures are means from `tools/bench/scripts/machine_cost.py`: the standard burst's jobs, through a cluster with TLS, on two
cores of a quiet EPYC VM. Several figures in a cell are separate runs. The *floor* is the CPU time of only reading the files, which is 30 to 40 ms.

| Warm: the same job again. CPU time, as a multiple of the floor | 4,000 files | 60,000 files |
|---|---|---|
| Plain | 7.1 | 9.3 |
| Overlay | 4.4, 4.5, 4.8, 4.8 | 4.1, 4.3, 4.6, 4.8 |
| Overlay, sharing | 2.7, 2.7, 2.7 | 2.3, 2.4, 2.8 |

| With a cache of 10%: CPU time in ms / ms until the job has read its files | Steady | Scattered files | Four at once, empty machine |
|---|---|---|---|
| Plain | 314 / 152 | 937 / 361 | 413 / 624 |
| Overlay | 192 / 155, 188 / 137 | 425 / 354, 415 / 316 | 237 / 409, 231 / 409 |
| Overlay, preloading | 228 / 126, 241 / 134 | 387 / 223, 518 / 296 | 229 / 391 |
| Overlay, preloading and sharing | 229 / 128 | 415 / 235 | not measured |

Jobs ran back to back in the row "Plain", and in the first run of each cell that has two. The other runs paused 0.8 s between jobs. Runs of the
same code differ by up to a quarter. The CPU leaves out the kernel's own threads, such as write-back.

The goal of 2 is missed. Reading through overlayfs costs 1.3 times the floor even when everything is in memory. The manifest, the
state file and two more processes account for the rest. Sharing helps a machine that runs a job much like a recent one. It does not help a job
whose files were cached by many different jobs, or whose image has lost a segment to eviction. Such a job costs what the row "Overlay" says.

## The wrong guess: less CPU would mean a lower p99

On 24 separate machines, design 2 tied with plain: p99 586 against 580 ms. The machines were 85% idle, so the p99 came from the steps of
a single job, and not from queueing. Plain writes run on two cores and leave the files in the page cache. An overlay moves the work into the
job's single reading thread, which loads two inodes for each file and copies its pages a second time (read p50 112 against
34 ms). A profile put 45% of that in touching fresh memory, which those VMs hand back to their host.

The slowest jobs were the 5% that name scattered files: 4,000 files in 7,200 folders, each with its own inodes and page.
Hence design 3. A thread, the *preloader*, loads the listed files from last to first, while the job reads them from first to last.

| Preloader, jobs back to back, ms until read | Steady | Scattered | Four at once |
|---|---|---|---|
| None | 155 | 354 | 409 |
| Reads every file | 130 | 245 | 449 |
| `fadvise(WILLNEED)` on every file | 146 | 266 | 446 |
| Reads files from 4 KiB, looks up the others | 137 | 237 | 460 |

The preloader slowed a busy machine. So it now stops once it has waited for a core for 15 ms and a quarter of its own working time. Four jobs at
once then took 391 ms. It runs only for a job that lacked over a tenth of its files, so warm jobs do not pay for it.

## Tried and dropped

- **Mounting and preloading while the contents arrive** (`60510df`, removed in `b4355d6`): scattered jobs took 249 and 232 ms,
  against 223. Unpacking already keeps both cores busy. That was over loopback; behind a slow link it might win.
- **Freeing a job's pages only when the next job starts**, so that the VM reuses them: 136 and 272 ms (steady, scattered)
  against 130 and 232. It was a few lines, and never committed to the main branch.

We did not build shared trees of unpacked files. Every cache miss would cost as much as in a plain checkout, and half of a job's bytes are misses. An image for each
selected folder [came later](038-overlapping-jobs-and-shared-images.md), and so did a better account of the slowest jobs.

## Durability has a price

A normal overlay forwards `fsync` to the disk, and syncs the whole disk beneath it when it is unmounted. A `volatile` one does neither,
and the kernel has no mode in between. Edits that were fsynced must survive, so the default is a normal overlay, unmounted in the
background. On a quiet disk the two tie (191 against 192 ms of CPU, and 152 against 155 ms until the files were read). On a disk full of other programs' dirty pages, a test
with twelve overlays took 68 s. So CI machines can ask for `volatile`.

The upper folder lies beneath the mount, in the folder that was asked for, so neither the daemon nor the cache keeps anyone's work.

## Bugs

- The first overlay never mounted, because the image was closed too early, and every test passed: they mistook the kernel's refusal for a
  lack of privileges. The kernel's log gave it away. Now a refusal fails the tests on any machine that is known to support overlays.
- We noticed two problems while writing image sharing, before any test met them. Overlayfs records which lower inode a changed file came from, and a
  resumed checkout's image numbers its inodes differently, so each image has a random UUID. And a version of a file that returns after an
  edit must not keep the shared image's old time, or `make` would trust what it built from the edit.
- Open: among 200 cold jobs on a machine with a load of 400, one read of an overlay took 28.7 s. The cause is not known.

## Keeping out of the jobs' way

The fleet's records then showed that the slowest jobs run at the same time as other jobs on their machine. So all of a
job's CPU counts, and so does the work that it leaves behind. We profiled an ordinary job, with a cache that holds 10%
of the head. Unpacking took 22% of the CPU, the reader 25%, the preloader 19%, unmounting 14% and writing 5%.

These figures are from two cores of a busy machine, with the variants taking turns job by job. Equal code differed by up to 10 ms,
so the figures helped to choose between ideas but prove little. The "earlier" figures in the report from a quiet machine (`b393457:reports/job-machine.md`) measure all the changes together.

| Tried | Measured, ms | Kept |
|---|---|---|
| The preloader asks with `fadvise`, and copies nothing | Daemon's CPU 119 against 131. The opposite of the earlier finding, when it opened small files too | Yes |
| It stops where it meets the job | CPU 131 against 133 | Yes |
| No preloader | Alone 132 against 115 to 124 until read; four at once 195 against 210 | Only from the moment that a second job arrives |
| Unmounting at nice 10, or `SCHED_IDLE` | The slowest of four: 281 and 280 against 280. The daemon has its own session, and the kernel shares the cores among sessions first | No |
| Unmounting waits, up to 1 s, until no job wants the cores | Not measured apart | Yes |
| Unpacking threads that take the next segment themselves | Not measured apart; a timeline had shown a core idle between segments | Yes |
| Each unpacking thread pinned to a core | Checkout 58 against 65, and 50 against 53 to 60; no gain for scattered jobs | Up to four cores |
| `volatile`, so that unmounting syncs nothing | CPU 146 against 144, without the kernel's threads, which were 2% | No change |
| Segments in ramfs or memfd | To write, read and free 20 MB: 14 to 19 of CPU, against 12 to 17 on ext4 with its sync, which has large folios | No |
| glibc keeping freed memory | CPU 143 against 144 | No |

The read of 28.7 s was never reproduced. The first read of a file wrote its access time to the upper layer's disk, which every unmount floods with a sync. That is
the only kind of write that we found on a reader's own path, so overlays are now `noatime`. The kernel still records the access time on the first read of a segment.

## Moving a checkout

Each `pull` parsed the list of all base files, wrote it again and synced it. Now the state holds up to 1,000 changes beside the list,
which is only scanned. We timed a pull after 100 lands, on a busy machine. At 60,000 files it took 79 to 123 ms, against 103 to 166 ms before. At 16,000 files it took
28 to 48 ms, against 30 to 55 ms. The remaining time grows with the number of changed files: each is synced, and so is every folder above it, since an old file under a new base
would look like an edit that undoes a land. One `syncfs` would wait for other programs' writes instead; it was not measured here, [but later](049-moving-a-checkout.md).

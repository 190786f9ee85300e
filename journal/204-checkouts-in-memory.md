# 204. Checkouts in memory, with no overlay

**Superseded by [entry 295](295-a-tmpfs-for-each-job.md): no file of such a checkout is handed on.**

## What holds today

- `checkout --method memory` mounts the job's [tree](203-spare-parts.md) itself. The node cache writes the working copy's state, and the command gets no listing.
- It is off by default, because the job's writes take memory and end with the mount. Files keep one link and get the checkout's time.
- Only the node cache's own user gets it, in the node cache's mount namespace.

## The problem

A new overlay adds about 1 s of CPU time to reading 60,000 files, on the job's own thread. Without an overlay, a job writes to the files that the next job will get. So the node cache must know that the job has gone, and what it has touched.

## Knowing that a job has gone

An overlay has a superblock of its own, whose end the kernel reports. All trees share one.

| Option | Verdict |
|---|---|
| An unmount that is not lazy succeeds | It says nothing about copies in other namespaces |
| **Delete the tree's root, and see whether inotify reports that** | Chosen. The report comes only once every copy of the mount has gone, with all that was opened through it. It misses a bind mount of one subfolder |
| **Look in `/proc` for such mounts, and for open files** | Chosen for that gap. It misses processes of other PID namespaces, the descriptors of processes that are older than the checkout, and mounts that are hidden on purpose. It took about 45 ms on a host with 780 processes |
| Give each file a new name, so that every holder keeps the old root | It has no gap, and would serve containers. It costs 0.6 to 0.8 s, which is most of the gain |
| Check that no mount id has been used since | Propagation uses ids on any machine with systemd, so it would hold only in benchmarks |
| Change the files' owner beneath an idmapped mount | It stops writes, but not reads |

A job that runs as the node cache's user can read its memory through `/proc` in any case. So the two checks need only catch accidents, and other jobs get an overlay.

## Knowing what it has touched

One `stat` for each file finds a later ctime, for 0.1 s after the job's clock has stopped. A folder must also have its recorded inode, because swapping two folders changes no file.
A write through a memory map can leave the ctime alone, so one fanotify mark reports each close of a writable file. If the clock was set back, nothing is handed on.

## Results

Commit 1bd2f1ce and release 0.1.0 ran alternately on 32 otherwise idle cores, three times each, with 400,000 files. No answer was wrong. The host took much CPU time away in the third round.
That commit lacks [two later fixes](bugs/checkout-in-memory-lacked-its-state.md), which add about 0.03 s to a job.

`job-cost` gave these seconds of CPU time for a lone job of 60,000 files, with the kernel's threads. The percentages compare the medians. The targets were 70% for the default and 50% for `memory`.

| Job, share held | 0.1.0 | Default | `memory` |
|---|---|---|---|
| Folders, 95% | 2.28, 2.38, 3.01 | 1.68, 1.56, 1.91 (71%) | 1.04, 1.26, 0.87 (44%) |
| Graphs, 95% | 2.38, 2.55, 3.00 | 1.97, 1.74, 1.87 (73%) | 1.05, 1.01, 1.09 (41%) |
| Folders, 65% | 2.77, 2.93, 3.56 | 2.35, 2.31, 2.86 (80%) | 1.77, 1.75, 1.94 (60%) |
| Graphs, 65% | 2.92, 3.28, 3.55 | 2.59, 2.49, 3.05 (79%) | 1.96, 1.79, 1.72 (55%) |
| Folders, none | 3.65, 4.08, 3.90 | 4.40, 4.38, 5.35 (113%) | 3.72, 3.86, 4.54 (99%) |
| Graphs, none | 3.90, 4.00, 5.15 | 4.41, 4.44, 5.72 (111%) | 3.90, 5.11, 3.81 (98%) |

**Only `memory` at 95% meets its target, and a default job on an empty machine costs more than in 0.1.0.** That release made no file in memory for a small content.

`dense --past-jobs 40 --spacing-s 30` gave these. The scaled p99 divides a larger job's time by its size over 60,000 files.

| | 0.1.0 | Default | `memory` |
|---|---|---|---|
| 30 jobs: p99, s | 11.6, 7.7, 24.4 | 4.8, 4.5, 5.6 | 2.5, 2.7, 5.0 |
| 30 jobs: scaled p99, s | 3.3, 2.7, 10.4 | 1.6, 1.9, 1.8 | 1.0, 1.0, 1.7 |
| 30 jobs: finished per second | 1.9, 1.9, 1.0 | 2.4, 2.6, 2.5 | 2.4, 2.7, 2.3 |
| 60 jobs: p99, s | 27.0, 40.0, 45.9 | 7.8, 6.4, 16.2 | 4.5, 4.0, 4.3 |
| 60 jobs: scaled p99, s | 14.3, 18.3, 24.8 | 3.4, 3.2, 8.7 | 1.6, 1.6, 1.8 |
| 60 jobs: finished per second | 1.8, 1.3, 1.3 | 3.4, 4.3, 2.5 | 5.2, 5.2, 5.3 |
| CPU time for a job, s | 8.9, 11.6, 10.9 | 4.0, 4.0, 4.8 | 2.2, 2.2, 2.2 |

A small standard burst ran once each on a busy host, with 40,000 files and 41 jobs. A job cost 124 ms in 0.1.0, 89 ms by default, and 117 ms with `memory`.
The comparison with `svn export` was not repeated. `peers.py` now has a row for `memory`.

## The roofline, and what to do next

A job that finds 95% of its files costs 1.0 s. Of that, reading is 0.42 s, setting times and checking them 0.1 s each, the missing files 0.15 s, and the manifest and the rest 0.2 s.

1. The search of `/proc` eats the gain of a job of 4,000 files on a host with many processes. Listing the mount namespaces directly would be cheaper, and needs Linux 6.12.
2. Containers could get this method with new names for all files, and would gain about 0.4 s.
3. The path for older kernels ran only under `setarch --uname-2.6`. No older kernel was booted.

# 570. Where the time of a burst goes

## What holds today

With `volatile`, the slowest jobs of `halyard` take 9 to 18 times the least that this hardware could need on one machine, and 16 to 35 times on five.
**The tail is a queue in `checkout`, and the rest is the kernel's work on a private tree for each job.** The land, the regional cache, the disk and the network hardly matter on one host.
So each job must be given less to do, and must stop waiting for other jobs' memory. One lazy tree that all jobs of a machine share does both.

## The size

**This is not the full size of 1,000 machines.** It is one host of 32 cores (AMD EPYC), with the full repository and full jobs: 3 million files, jobs of 60,000 files on average, and 80 lands a second.
Only the number of CI machines is smaller. Each has 4 cores and 16 GiB, and gets 10 jobs in 10 s beside 0.29 a second. One host cannot show a full link or a slow machine. [Entry 210](210-halyard-after-the-redesign.md) has the last runs on 33 machines.

Release 0.3.0 ran `halyard --bursts 3` with `--machines 1` and `--machines 5` alternately, on seeds 270110, 270210 and 270310, with the benchmark of commit b62f6793. No answer was wrong, and no job failed.
One of the five machines is new at each burst. The kernel had 524,288 buckets for inodes, and held 0.7 to 1.0 million inodes with one machine and 1.8 to 2.3 million with five.
The host lost CPU time to other tenants during the third run with five machines, which is the worst. One machine has only about 56 jobs in a run, so its p99 is its slowest job.

## The table

Each cell has the three runs, in seconds. *Scaled* divides a larger job's time by its size over 60,000 files.

| | The limit | One machine | Five machines |
|---|---|---|---|
| **A job, land-to-checkout** | | | |
| Typical (p50) | 0.2 | 1.1, 1.4, 0.9 | 2.1, 1.7, 3.3 |
| Slowest 1% (p99) | 1.5 | 16.6, 9.6, 8.2 | 21.2, 17.2, 27.3 |
| Scaled p99 | 0.39 | 5.7, 7.1, 3.6 | 8.0, 6.2, 13.8 |
| CPU for a job | 0.38 | 2.64, 2.64, 2.46 | 3.30, 3.00, 3.79 |
| The node cache's part of that | 0 | 1.45, 1.51, 1.33 | 1.93, 1.67, 2.15 |
| **A burst's job in each phase, as p50 / p90 / p99** | | | |
| Waiting for the land | 0.006 | At most 0.001 / 0.003 / 0.013 | At most 0.001 / 0.005 / 0.018 |
| `checkout` | 0 | 0.6 / 1.8 / 13.5; 0.4 / 3.1 / 7.5; 0.4 / 2.7 / 6.1 | 1.3 / 8.3 / 17.7; 0.8 / 7.0 / 13.9; 1.7 / 12.2 / 22.8 |
| Reading | 0.2 / 0.9 / 1.5 | 0.8 / 3.1 / 4.1; 0.7 / 2.6 / 3.5; 0.5 / 2.5 / 3.7 | 1.0 / 3.5 / 5.2; 1.1 / 3.2 / 4.6; 1.6 / 4.2 / 6.5 |
| `release`, after the clock | 0 | At most 0.02 / 0.04 / 0.05 | At most 0.04 / 0.09 / 0.13 |
| **From a burst's land until half, 90% and all of the machines had finished a phase** | | Three bursts, so 90% is all | |
| Their last job was due | 10 | 8.9 / 9.2; 9.7 / 10.0; 9.3 / 10.0 | 8.4 / 9.9 / 10.0; 9.0 / 9.8 / 10.0; 9.3 / 10.0 / 10.0 |
| `checkout` | 10 | 10.6 / 17.3; 14.8 / 17.2; 11.8 / 11.8 | 14.5 / 20.7 / 24.3; 12.1 / 22.4 / 28.3; 19.5 / 29.8 / 30.2 |
| Reading | 11.5 | 12.7 / 20.4; 18.0 / 19.3; 12.5 / 15.1 | 17.3 / 24.9 / 27.8; 14.7 / 25.7 / 31.0; 22.2 / 34.2 / 34.7 |
| The long tail, from 90% to the last | | | 2.9, 5.3, 0.4 |
| **The cores until 90% of a burst's jobs had finished, while their machine had a job** | | | |
| Computing in programs | | 15 to 16% | 15 to 16% |
| Computing in the kernel | | 52 to 54% | 54 to 57% |
| Interrupts, which include receiving | | 2% | 1% |
| Waiting for the disk | | Under 0.5% | Under 0.5% |
| Idle | | 29 to 31% | 26 to 28% |
| Time with no core to spare | | 38 to 40% | 44 to 48% |
| **Other** | | | |
| Memory that the kernel cannot reclaim | | 4.3 to 4.4 GiB | 4.5 to 4.8 GiB |
| From the regional cache for a job | | 6 to 7 MB | 15 to 17 MB |
| A land, p50 / p99 | | 0.006 / 0.027 to 0.030 | 0.006 to 0.012 / 0.029 to 0.056 |

## How the limit was counted

A job's one thread must open and read each file. From a tmpfs that took 0.38 s for 60,000 files, measured on another host (a Xeon) with the same reader's system calls. It was not measured again here.
The median job has 30,000 files, and the p99 job 240,000. Ten such jobs need 3.8 of a machine's 40 core-seconds in a burst, so none need wait for a core. The land takes 6 ms.
A new machine also needs 170 MB, and about 0.85 s of CPU to decompress and verify 60,000 files. Three other cores and a link of 10 Gbit/s can do that while the job reads, so its limit is hardly higher.

## Why the last were last

The report lists the slowest jobs for their size. Of the 18 that were printed, 16 ran beside 6 to 15 other jobs, and spent 3.9 to 18.6 s in `checkout`. None had a fault, and none fetched over 38 MB.

- **They waited for others, and often not for cores.** During 13 of those 16 jobs, 20 to 46% of their machine's core time was idle. A job of 174,000 files spent 13.5 s in `checkout` with 42% idle.
  The node cache makes a job wait until its tree fits into 4 GiB, and the machines held just over that. This is the likely cause, but the run did not record what each `checkout` waited for.
- **Three waited for cores.** Their machines were 92 to 97% busy.
- **Size comes second.** The reader of a large job needs 3 to 4 s of CPU on its one thread, which is about 2.5 times the floor.

## What changed in the benchmark, and why

| Before | The fault | Now |
|---|---|---|
| A machine had a smaller node cache, and the whole host's page cache | A design that relies on the page cache would look better than it is | A control group limits each machine to 16 GiB |
| The blob store's 3 million inodes stayed in the kernel | They lengthen the chains that every lookup walks, and a fleet's CI machines do not have them | The servers have a control group, whose caches are dropped before the run |
| Jobs used the product's default method | That default is now `plain` | Jobs name `volatile` |
| The reader read the whole folder | A lazy checkout shows 3 million files | It reads the job's list, and then a sample of other paths |

Dropping all of the kernel's caches would have been one line. It was rejected because it changes a whole host for other programs, and also empties the replicas' page cache, which would slow the lands.
Each command enters its group by writing to `tasks`. Writing to `cgroup.procs` takes a global lock that waits for an RCU grace period, which would have been charged to every job.

# 253. The release against its predecessor

## The problem

The source had grown by 40% since release 0.1.0, and only the real size had been timed. No old benchmark should be more than a tenth worse.
All runs here had a host of 32 cores to themselves. The two versions ran alternately, and every answer was checked. No answer was wrong.

## The old benchmarks

Commit 954e7390 ran `suite.py bursts ceiling --one-cluster --seconds 5 --ceiling-rates 14000 --clients /tmp`, with the seeds 7100, 7200 and 7300. `--servers` named each version.
[The last section](#each-run) has each run's p99. In the last run of the new code, the cores waited 91 s for the host, against 8 to 30 s in the others.

| Workload | Median p99 against 0.1.0 | p50 in 0.1.0, ms | p50 now, ms | CPU for a job in 0.1.0, ms | Now, ms |
|---|---|---|---|---|---|
| `burst` | +49% | 124, 122, 126 | 133, 135, 138 | 270, 262, 280 | 277, 281, 296 |
| `unprivileged` | +50% | 135, 131, 149 | 141, 154, 164 | 282, 271, 306 | 287, 307, 338 |
| `move` | +18% | 110, 135, 127 | 136, 135, 139 | 280, 318, 305 | 292, 311, 315 |
| `sweep` | +4% | 123, 133, 130 | 133, 124, 150 | 280, 296, 291 | 290, 273, 305 |
| `asset` | +6% | | | 388, 340, 311 | 320, 318, 322 |
| `crowded` | +13% | 161, 179, 154 | 169, 161, 160 | 423, 495, 433 | 433, 449, 439 |
| `real-size` | +30% | 1,422, 1,448, 1,422 | 1,524, 1,351, 1,500 | 4,257, 4,400, 4,400 | 4,617, 4,042, 4,961 |
| `surge`, with the replicas' CPU for a land | +13% | 12, 13, 11 | 14, 11, 13 | 3.6, 3.7, 3.6 | 4.2, 3.9, 4.1 |
| `ceiling`, likewise | A rate 6% lower | | | 2.1, 1.9, 1.9 | 2.3, 2.2, 2.8 |

The standard burst's jobs should have cost 70% of 0.1.0's CPU time. They cost as much as before.

`move` is worse in every run, and I did not find out why. Its p99 is its slowest job, which mostly waits for the land. That land took 1,087, 1,062 and 975 ms before, and 1,132, 1,085 and 1,110 ms now.
A land also costs the replicas about a seventh more CPU time, which I did not profile. The ranges of `crowded`, `real-size` and `surge` overlap with 0.1.0's.

## Scattered files

One job in twenty of the standard burst names 4,000 scattered files, so those jobs decide its p99. Since [entry 207](207-machines-list-long-selections.md), a machine listed 1,024 paths or more itself.
That entry measured only build graphs, whose paths share folders. Scattered paths need a tree node for nearly every path.

On an overloaded machine, one pair of runs gave such jobs a median of 601 ms in 0.1.0, and 815 ms now. With 3 million files, 1,020 scattered paths took 144 ms, and 1,030 took 170 ms.

| Option | Verdict |
|---|---|
| Let the cache list everything again | A real-size build graph would cost the cache 37 ms instead of 13 ms |
| Decide by the number of paths in each folder | Not built. It is a guess, and needs a second number |
| **Raise the limit to 8,192 paths** (599a9535) | Chosen. At entry 207's cost for a path, a shorter list costs the cache at most about 10 ms, as a job of folders does |

A longer list of scattered files still pays the price.

**The gain is not measured,** because the last benchmark reached its time limit first. `suite.py bursts --bursts burst unprivileged` would show it.

## The real size

Commit 3be8eafa ran `dense` with the seeds 532397600, 532397700 and 532397800. [The last section](#each-run) has each run.
The target for 30 jobs is a p99 of 4 s, which grows in proportion above 60,000 files. The scaled p99 of 2.2 to 2.6 s meets it, though the slowest job takes 6 s. With 60 jobs, the rate of finished jobs rises.
The p50 over all jobs fell from 15.7, 14.3 and 20.4 s to 1.8, 1.8 and 1.4 s. Of a job's 4.1 to 5.0 s of CPU time, the node cache takes 2.7 to 3.4 s. `--method memory` and `job-cost` did not run at this size.

## Git and Subversion

The same commit ran `peers.py --rounds 3 --seconds 4 --writers 64 --connections 256 --baseline OLD --clients /dev/shm`, with `--skip` for the ways that [the table](#each-run) lacks.
The time limit ended it in the second round. There, Git had taken 5,922 ms for the checkouts and 1,983 ms for the updates, and Subversion 2,711 and 510 ms.

In the one whole round, first checkouts were 2.3 times as fast as `svn export` by default, 2.8 times with `memory`, and 1.5 times in 0.1.0. The target of four times is missed.
Updates took 31% longer than in 0.1.0, and the two rates of lands were 18% and 32% lower. One round cannot tell that from noise: an older commit's runs ranged from 77 to 122 ms, and from 4,166 to 6,657 lands a second.

## Failures

Commit 633242d4 ran some of [the failure scenarios](247-the-failure-scenarios.md) three times each. Each `failover` had three cores, and the restarts and the reconnecting writers six each.
The twelve runs with a slow node overlapped on eleven cores. Those that ended last passed, so the others may have slowed each other.

| Scenario | Runs within its limits | Figures |
|---|---|---|
| `failover` | 3 | Longest gaps of 490, 492 and 496 ms |
| Rolling restarts in a burst | 3 | Checkouts' p99 of 0.09, 0.06 and 0.06 s |
| A slow blob store | 3 | No cold read failed |
| A slow cache | 1 | Checkouts' worst p99 of 0.22, 0.58 and 0.56 s |
| A slow leader | 1 | Lands' worst p99 of 1.1, 1.7 and 0.5 s |
| A slow follower | 1 | Checkouts' worst p99 of 0.6, 0.6 and 0.5 s |
| All writers reconnect | 1 | Half had landed after 19.8, 23.5 and 20.7 s. No writer gave up |

## What went wrong, and what was not measured

I planned five minutes for a run of the old benchmarks, and it took eight. Over a minute of that went to deleting the blob store, which `--keep` avoids.
So no quiet host was left for a burst beside token exchanges (`exchanges.py`) or beside searching agents. Both targets stay as [entry 220](220-sign-in.md) and [entry 230](230-search.md) left them.
`exchanges.py` has run only once, on four overloaded cores, where the cluster could not keep up with the exchanges.

## Each run

The old benchmarks:

| Workload | What happens | Jobs | p99 in release 0.1.0 | p99 now | CPU time for a job, then and now |
|---|---|---|---|---|---|
| `burst` | A small change lands, and each job reads 4,000 files | 210 | 0.28, 0.27 and 0.29 s | 0.39, 0.43 and 0.41 s | 270 and 281 ms |
| `unprivileged` | The same, in containers and not as root | 105 | 0.28, 0.24 and 0.32 s | 0.39, 0.41 and 0.46 s | 282 and 307 ms |
| `move` | One land moves 20,000 files | 21 | 1.14, 1.26 and 1.14 s | 1.35, 1.32 and 1.36 s | 305 and 311 ms |
| `sweep` | One land edits 30,000 files | 53 | 1.63, 1.62 and 1.77 s | 1.70, 1.56 and 1.92 s | 291 and 290 ms |
| `asset` | An incompressible file of 300 MiB lands | 1 | 4.12, 3.04 and 2.82 s | 2.94, 3.23 and 3.39 s | 340 and 320 ms |
| `crowded` | Jobs read up to 20,000 files, which their machines lack | 100 | 0.66, 0.57 and 0.57 s | 0.65, 0.57 and 0.77 s | 433 and 439 ms |
| `real-size` | Each job reads 60,000 files | 11 | 1.58, 1.69 and 1.64 s | 2.33, 1.44 and 2.12 s | 4.4 and 4.6 s |
| `surge` | The lands' p99, at 2,000 offered per second | | 37, 39 and 32 ms | 72, 34 and 42 ms | |

| Measurement | Release 0.1.0 | Now |
|---|---|---|
| Importing 200,000 files | 16.7, 17.1 and 16.7 s | 17.6, 16.8 and 18.4 s |
| Small lands at 80 per second, during `burst` (p99) | 18, 17 and 20 ms | 19, 20 and 20 ms |
| Lands accepted per second, of 14,000 offered for 5 s (`suite.py ceiling`) | 5,511, 5,761 and 6,003 | 5,433, 5,915 and 3,853 |

`dense` with 3 million files:

| Measurement | Release 0.1.0 | Now |
|---|---|---|
| 30 jobs: p99 | 26.9, 23.2 and 56.0 s | **6.0, 6.1 and 5.9 s** |
| 30 jobs: scaled p99 | 12.4, 11.7 and 16.1 s | 2.2, 2.6 and 2.5 s |
| 30 jobs: finished per second | 0.5 to 1.0 | 2.1 to 2.5 |
| 60 jobs: p99 | 67.8, 75.3 and 77.8 s | **10.0, 7.2 and 6.9 s** |
| 60 jobs: scaled p99 | 38.8, 41.4 and 45.5 s | 4.8, 4.1 and 3.0 s |
| 60 jobs: finished per second | 0.7 to 0.8 | 3.2 to 4.2 |
| CPU time for a job | 23.7, 24.5 and 28.6 s | 5.0, 4.8 and 4.1 s |
| Bytes from the regional cache for a job | 13.7 to 13.8 MB | 11.3 to 11.6 MB |
| Lands: p99 | 64 to 75 ms | 31 to 41 ms |

Git and Subversion:

| Measurement | Trunkline | Release 0.1.0 | Git | Subversion |
|---|---|---|---|---|
| 100 first checkouts of 4,000 files at once, until all files are read (p99) | 1.4 s | 2.1 s | 5.5 s | 3.2 s |
| The server's CPU time for one such checkout | 15 ms | 17 ms | 409 ms | 375 ms |
| 100 updates at once, after 100 lands (p99) | 123 ms | 94 ms | 1.8 s | 390 ms |
| Changes accepted per second from 64 writers, with one process for each change | 339 | 413 | 4.5 | 80 |
| Changes accepted per second, over 256 open connections | 4,202 | 6,213 | not measured | not measured |

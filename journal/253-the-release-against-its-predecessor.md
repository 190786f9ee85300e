# 253. The release against its predecessor

## The problem

The source had grown by 40% since release 0.1.0, and only the real size had been timed. No old benchmark should be more than a tenth worse.
All runs here had a host of 32 cores to themselves. The two versions ran alternately, and every answer was checked. No answer was wrong.

## The old benchmarks

Commit 954e7390 ran `suite.py bursts ceiling --one-cluster --seconds 5 --ceiling-rates 14000 --clients /tmp`, with the seeds 7100, 7200 and 7300. `--servers` named each version.
[The performance page](../docs/reference/performance.md#the-standard-burst-and-the-hard-bursts) has each run's p99. In the last run of the new code, the cores waited 91 s for the host, against 8 to 30 s in the others.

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

Commit 3be8eafa ran `dense` with the seeds 532397600, 532397700 and 532397800. [The performance page](../docs/reference/performance.md#the-real-size-on-one-host) has each run.
The target for 30 jobs is a p99 of 4 s, which grows in proportion above 60,000 files. The scaled p99 of 2.2 to 2.6 s meets it, though the slowest job takes 6 s. With 60 jobs, the rate of finished jobs rises.
The p50 over all jobs fell from 15.7, 14.3 and 20.4 s to 1.8, 1.8 and 1.4 s. Of a job's 4.1 to 5.0 s of CPU time, the node cache takes 2.7 to 3.4 s. `--method memory` and `job-cost` did not run at this size.

## Git and Subversion

The same commit ran `peers.py --rounds 3 --seconds 4 --writers 64 --connections 256 --baseline OLD --clients /dev/shm`, with `--skip` for the ways that [the table](../docs/reference/performance.md#compared-with-git-and-subversion) lacks.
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

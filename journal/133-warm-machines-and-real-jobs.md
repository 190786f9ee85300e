# 133. Jobs of the real size, and machines that are warm in a minute

## What holds today

Jobs are drawn by [one rule of popularity](../tools/bench/src/generate/selections.rs). A warm machine has read the files of 400 past jobs, but runs only 12 of those jobs as they are.

## Which files a job reads

In four real repositories, another job shared 36 to 71% of a job's files, and five others 76 to 97%. A job is only 2% of the repository, so that needs a steep popularity.
A job takes projects without replacement, with weights of a Zipf distribution. A build graph takes 45 to 95% of each project's targets, and all jobs roughly agree on which targets are needed most.

| Exponent | Shared with one job | Shared with five jobs | |
|---|---|---|---|
| 1.5 | 41% | 62% | Calculated, for whole projects |
| 2.1 | 52% | 76% | Measured, with half of the jobs build graphs |
| **2.3** | **57%** | **82%** | Measured likewise |

A build graph had 0.57 entries for each file when folders of up to 24 files could be one target. With 32 files it has 0.49.

Sizes were meant to be log-normal. But a log-normal whose median is half its mean has a p99 of 7.7 times the mean, and cutting it at 4 times makes one job in twelve the same size. So sizes follow a table of quantiles.
Each job of a burst takes its size from another slice of that table. With independent draws, the mean size of 50 jobs would vary by 14% between runs.

## Warming a machine

| Option | Why not |
|---|---|
| Run 400 jobs on each machine | At 3 to 4 s of CPU each, that takes five to seven minutes before every run (calculated) |
| Fetch what the scored jobs will read | The machine would know the future, and never miss |
| Copy a saved node cache | It needs 8 GiB of disk for each machine and version, and release 0.1.0 loses most of its cache at a restart |
| **Read each file of the past jobs once, in the order of its last use** | Chosen |

The past jobs are drawn like any others, from their own random stream. A cache that evicts the least recently used file ends with the same files as after all 400 jobs. A cache that counts uses sees too few,
so the newest 12 jobs run as they are. That still understates what such a cache would know, and what a regional cache would know of popularity.

The same hosts are replaced at each burst. Replacing a random fifth, as the standard burst does, would leave few of five machines warm by the last burst.
A replaced host takes background jobs only during a burst, so that its next machine has the cores to itself while it prewarms.

## Counting

- The CPU of a job's commands is read from the kernel before each process is reaped. The node cache reports its own. The total is the busy time of the machine's cores, which includes the kernel threads that release leaves work to.
- The node cache's metric of fetched bytes leaves out manifests. The benchmark therefore asks the kernel what the regional cache's connections have sent.

# 31. The first baseline, commit 301a281

## What holds today

This page is a historical record. Commit 301a281 was the first on which a change could be landed and then read by a CI job,
and the speed work up to 914f062 was measured against it.

## Background

Commit 301a281 is where that whole path first ran from start to finish: `up`, a land over HTTP, and a checkout
through both cache tiers. Its checkouts are plain files. Later speed work is measured against it.

To measure it, build its `trunkline` and drive that with today's `trunkline-bench --trunkline FILE`.
Its caches' metrics lack labels that the report needs, so the report's ratios for reads from the origin (the blob store and the replicas) are empty.

## On one machine

We used a quiet machine with 32 cores, a repository of 200,000 files, and TLS and fsync. No answer was wrong. The runs alternated with
those of commit a5389bd, whose third run was cut off. The report (`b393457:reports/one-machine.md`) has the commands and seeds.

| | 301a281, three runs | a5389bd, two runs |
|---|---|---|
| Import, s | 20.9, 18.9, 23.2 | 24.2, 18.3 |
| Largest server in the import, MiB (limit 2,048) | 2,026, 2,167, 2,081 | 1,297, 1,317 |
| Land p99 at 80 a second for 15 s, ms (limit 25) | 20.1, 16.3, 28.9 | 19.6, 18.2 |
| The replicas' CPU for a land, ms | 10.2, 8.9, 11.9 | 9.1, 8.5 |
| The caches' CPU for a land, ms | 6.3, 5.5, 8.1 | 4.0, 3.8 |
| One job on an empty machine, at the end of each run, ms | 424, 324, 477 | 184, 194 |

So the baseline missed the memory limit in two runs of three, and the land limit in one. At everyday rates
lands have not become measurably faster since. The import's memory, the caches' CPU and a cold job have improved.

## A burst on one machine

We ran 301a281 and 87fc67f alternately, three times each, at a hundredth of the CI fleet's load (the report (`b393457:reports/baseline-burst.md`)).
The land-to-checkout p99 was 6,500, 6,855 and 4,785 ms at the baseline, and 232, 248 and 284 ms at 87fc67f.

We wanted a scale at which jobs queue under neither commit, and did not find it. `--scale 0.015` had saturated the machine under the baseline (p99 5.8 s, load
average 72), and so does 0.01: ten jobs a second, each writing and removing 4,000 files on one disk. So the ratio shows that a machine
can now run more jobs at once. It does not show that one job is twenty times faster. The next section compares single jobs more fairly.

## On separate machines

We ran the baseline's `trunkline` on 24 CI machines in three regions, against servers built from b69a105. There was one run of two bursts.
From land to checkout, the p50 was 180 ms, the p99 580 ms and the worst case 899 ms (`reports/fleet/early-24-baseline.json`). A run of the same size at 828af61, on other
VMs, gave 153, 494 and 660 ms. The baseline's own servers were not used, because they [lose objects in Garage](010-interrupted-puts-in-garage.md).

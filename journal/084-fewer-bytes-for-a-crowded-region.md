# 84. Fewer bytes for a crowded region

## What holds today

- `import git` compresses at zstd level 7. Lands still use level 3. Jobs fetch 13% fewer bytes of generated files, and would fetch about 8% fewer of real source code.
- Node caches waste little. No change to their eviction was worth building.

## The problem

With each cache's link capped, `crowded` had [a p99 of 3.5 s](070-serving-a-congested-link-in-order.md). The link needed 11.8 s for the jobs of 10 s, so each percent of the bytes was worth about 0.1 s.
The reports also said that jobs fetched 1.8 times the bytes that their machines had never read. Yet a node cache of three times the size saved only 12%.

## The factor of 1.8 was an error of measurement

We suspected eviction by segment, and duplicate fetches. But the factor grew with the number of lands that earlier runs had left on the trunk, while the fetched bytes stayed level:

| Standard bursts of commit 914f062 (`b393457:reports/fleet/1921329/README.md`) | Lands from earlier runs | Fetched for each job | Reported factor |
|---|---|---|---|
| `burst-914f062-2` | 3,316 | 6.6 MB | 1.41 |
| `burst-914f062-3` | 8,321 | 6.5 MB | 1.56 |
| `burst-914f062-4` | 13,328 | 6.6 MB | 1.69 |

The checker knew only the hash of a file from an earlier run, and counted its compressed size as zero. The run of `crowded` followed 14,525 such lands, among them a `sweep`.
The audit now records those sizes. On a fresh import, the standard burst's factor was 1.36.

## A better node cache

We simulated node caches on one trace of each workload, with whole projects as the unit and without scattered jobs. The table gives the share of a job's projects that must be fetched.
The first row predicts 6.3 MB for a job of the standard burst, and the real figure is 6.4 MB.

| Node cache of the same size | Standard burst | `crowded` |
|---|---|---|
| As today: an eighth is for bundles, which mostly repeat what segments hold | 48.5% | 66.4% |
| It remembers how popular evicted projects were | 47.3% | 65.3% |
| The same, with no bundles | 45.3% | 63.6% |
| With no bundles, and it knows each project's true popularity | 41.0% | 58.5% |
| It remembers, and an eighth holds evicted projects, compressed | 42.0% | 60.6% |
| It remembers, and half holds evicted projects, compressed | 37.3% | 56.6% |
| *For comparison, a cache of unlimited size* | *34.4%* | *55.8%* |

In `crowded`, no cache can save more than 16%, because most of what jobs read is new to their machines. The rows with compressed projects need each object's compressed form to be kept until its eviction, which the simulation does not charge for.
A hit on a compressed project must also be unpacked and written again, which is most of a miss's CPU time. We built none of these.

## Denser compression

[The earlier attempt](070-serving-a-congested-link-in-order.md#sending-fewer-bytes) compressed every object again in each regional cache. An import can do that work once, for all caches and for the blob store.

| zstd level | Bytes of 1,600 generated files | Bytes of 2,101 Rust files from six crates | Speed on the Rust files, on a busy machine |
|---|---|---|---|
| 3 | 100% | 100% | 178 MB/s |
| 5 | 88.7% | 94.3% | 109 MB/s |
| **7** | **87.2%** | **92.4%** | **69 MB/s** |
| 9 | 86.6% | 91.6% | 44 MB/s |

Lands keep level 3, because a writer and its jobs wait for a large land, and because the replicas compress the lands that arrive as JSON. So the gain fades as lands replace the imported files.
The benchmark starts from a fresh import of generated files, and thus shows the most that this change can give.

## Results

| | Level 3 | Level 7 |
|---|---|---|
| Bytes for the same checkouts of 4,000 files that are not cached, each | 12.6 MB | 11.0 MB |
| Bytes for a job of `crowded`, in runs with different seeds (`b393457:reports/fleet/688bbbc/README.md`) | 12.2 MB | 11.2 MB |
| The p99 of `crowded` with capped links, one run each | 5.26 s | 4.06 s |
| Importing 200,000 files from a machine with 4 cores, including the making of the repository | 44 s | 51 s |

The capped run still misses its target of 2.5 s. With the checker mended, the jobs of `crowded` at level 3 fetched 1.07 times the bytes that their machines had never read.
That figure is a little low, because the checker counts a file for each job that starts before another job has finished with it.

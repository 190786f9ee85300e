# 244. A busy cache on a real link

## The question

On loopback, one core of a cache sends 800 MB/s. On separate machines, four cores sent only 400 to 500 MB/s, and lands through them had a p99 of 356 ms.
Do fewer packets raise that rate, and does polling the sockets more often bring lands under 250 ms? Loopback cannot tell, because its packets cost little and never queue.
The smallest cluster that can tell has one cache, one replica 40 ms away, one machine for the writers, and four for readers that keep the cache full.

## What holds today

- **The link is the limit.** Plain TCP sent 574 MB/s from the cache's machine, and the network's tunnels took two of its four cores for that. The cache sends 461 to 571 MB/s.
- A cache's workers [poll the sockets after 4 tasks](../crates/cli/src/commands/serve.rs), not 61. Lands through a full cache then had a p99 of 132 to 250 ms.

## Conditions

The repository had 100,000 files of 2.8 KB on average, which do not compress. Each reader had a connection of its own, and fetched 25,000 files with the example `cache_cost`. Meanwhile 960 lands went through the cache in 12 s.
The variants alternated, and the cache restarted before each run. Packets had up to 60,000 bytes. All runs took 7 core-hours. This load is not `single-use`, which was not run again.

## 96 readers, from memory

| | MB/s | The cache's CPU for 1 GB, s | Lands' p50, ms | Lands' p99, ms |
|---|---|---|---|---|
| Before | 534, 531, 535 | 3.4, 3.3, 3.4 | 109, 101, 103 | 207, 219, 211 |
| With [entry 243](243-what-serving-an-object-costs.md)'s changes | 517, 511, 554 | 2.6, 2.7, 2.8 | 90, 91, 96 | 159, 166, 177 |
| **Also polling after 4 tasks** | 571, 526, 545 | 2.6, 2.6, 2.8 | 94, 80, 78 | 169, 195, 132 |

I had expected a fifth less CPU to give a fifth more bytes. It gave none. Entry 210 took a full machine for a full cache, but about half of that CPU time belongs to the network and the host.

## 288 readers, partly from the disk

The first load did not show the miss, and I nearly dropped the change to polling. So I tripled the readers, and left the cache memory for a third of the files.

| | MB/s | Lands' p50, ms | Lands' p99, ms |
|---|---|---|---|
| Polling after 61 tasks | 502, 513, 577 | 139, 109, 127 | 487, 262, 382 |
| **After 4** | 461, 489, 488 | 99, 85, 96 | **220, 167, 250** |

A worker that always has a task learns of new input only when it polls. Each task here reads or encrypts hundreds of KiB, so 61 of them take tens of milliseconds. A land waits for that with its request, and again with the replica's answer.

## The price

The overloaded cache sends a tenth fewer bytes. With only lands, 600 a second on one machine, the cache's CPU for a land rose from 1.90, 1.98 and 1.91 ms to 2.00, 2.07 and 2.01 ms.
Replicas have no such long tasks, and keep the default. A second runtime for downloads might avoid the price, but lands and downloads share their connections.

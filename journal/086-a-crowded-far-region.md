# 86. A crowded far region, and the loss of one of its caches

## What holds today

- With links that carry 600 MB/s, the slowest jobs of `crowded` wait for their own machine's cores. With slower links they wait for the caches' network, and the remedy is more caches.
- [A whole region](104-a-whole-region.md) of faster machines later met the target, with a p99 of 1.24 s.
- After a restart, an owner that reads an object from its disk tells the standby to load that object too. The standby can then take over from memory.

## The problem

`crowded` has a target of 2.5 s. Since the [send queue](070-serving-a-congested-link-in-order.md) was built, it had run only with 35 machines, one replica and no delay.
We ran it with 70 machines and two caches in a far region. The report (`b393457:reports/fleet/688bbbc/README.md`) has all six runs.

## The bottleneck

| Caches' links | p99 | The p99 of the checkout, and of reading | Each cache sent, mean and highest second | The cache's process used |
|---|---|---|---|---|
| Not capped, three runs | 2.11, 3.12 and 2.15 s | 1.2 to 1.3 s, and 1.2 to 1.9 s | 337 to 404, and 476 to 616 MB/s | Up to 1.9 of 4 cores |
| Capped at 350 MB/s, before and after [denser imports](084-fewer-bytes-for-a-crowded-region.md) | 5.26 and 4.06 s | 5.0 and 3.5 s, and 0.9 s | 316, and 349 MB/s | Up to 1.6 of 4 cores |

Without a cap, the median checkout took 0.2 s, so the caches had no long queue. The slowest jobs read 10,000 to 20,000 files, or shared a machine with such jobs.
The run of 3.12 s missed the target, because one machine drew twice the average number of jobs. Reading needs no cache, and took as long as the checkout.

With the cap, the links were full for 11 s. The earliest jobs find the least in their node caches, and asked for about 1,000 MB in each of the first two seconds, where the links carry 700 MB.
**The target of 2.5 s is missed with the cap.** The median job alone waited 2.1 s for its checkout.

## One cache of two is killed

Losing one cache of two is far worse than the target's loss of one in nine. We ran it to try the procedure. No job failed, and the origin sent no more than in the other runs.
But the p99 was 11.8 s, where the survivor's link would explain only about 3 s of waiting.

For six seconds after the kill, the survivor sent only 200 to 300 MB/s, while its process used 2.4 cores. It read 45,666 objects from its disk, and fetched about 23,000 extra objects from the first region.
It was the standby of all those objects, and should have had them in memory.

Both caches had been restarted before the runs, and had then been filled by checkouts. An owner offered an object to its standby only after fetching it from the origin.
An object that the owner found on its own disk was never offered. So after a restart of a whole region, the standbys' memories stayed empty, and copies that had never reached a standby's disk were not replaced.

| Option | Verdict |
|---|---|
| Make `warm = true` the default | Not built. Every new cache would fetch its whole share of the head, whether or not anyone reads it |
| Offer every object that an owner reads from its disk | Not built. In a repository that does not fit into memory, each disk read would cause a second one |
| **Offer it only while the owner's memory has room** | Chosen. That is the rule by which the cache already tells a restart from an eviction |

A test shows that the standby now loads those objects. **We did not measure the kill again with this change.**

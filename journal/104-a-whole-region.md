# 104. What a whole region at full size showed

## What holds today

- Nine regional caches with 4 cores each serve `crowded` to 317 CI machines with a p99 of 1.24 s. That is one run, on fast machines.
- The p99 comes from large jobs that share a CI machine. The nine caches shared the load evenly, and had no long queue.
- The standard burst and the loss of one cache in nine have **not** been measured at this size with the current code.

## The question

`crowded` had only run on 70 CI machines with two caches, where [its p99 was 2.1 and 3.1 s](086-a-crowded-far-region.md). A whole region has the same number of machines for each cache.
But each job's fetches are split over nine caches, each cache holds connections from 317 machines, and one popular object's owner serves all of them.
Any of these could have made the whole region slower than its small model. The report (`b393457:reports/fleet/4c78c1c/README.md`) has the conditions.

## The result

| | 70 machines at 688bbbc | 317 machines at 4c78c1c |
|---|---|---|
| Land-to-checkout, p50 and p99 | 0.36 and 3.12 s | 0.18 and 1.24 s |
| The checkout alone, p50 and p99 | 203 and 1,349 ms | 84 and 668 ms |
| Reading alone, p50 and p99 | 153 and 1,896 ms | 85 and 686 ms |
| CPU time for a job | 451 ms | 351 ms |
| Bytes for a job | 11.2 MB | 11.0 MB |
| Jobs for each second of the caches' CPU time | 25 | 42 |
| Small lands' p99 in the crowded region | 123 ms | 59 ms |

**Do not read this table as a gain of the code.** The two columns differ in their machines, their seeds and their commits. Reading needs no cache, and its median fell by 44%.
The [changes to reading](080-the-preloaders-pauses.md) between the commits gained about 15%. So the second fleet's machines were probably faster.

The run gave no sign that the region's size slows its jobs:

- **The load was even.** The busiest cache sent 9% more bytes than the least busy one. So we saw no reason to spread popular objects over several caches.
- **The caches had no long queue.** In the burst's first second each sent 491 MB/s, and in its last 343 MB/s, because the node caches filled. Their machines used 1.7 of 4 cores on average.
- **The origin did not notice the burst.** The replicas and the blob store sent each newly landed content once, and the jobs' 34.9 GB all came from the region's caches.
- **The p99 does not depend on a few unlucky machines.** We drew 70 of the 317 machines at random, 1,000 times. The median p99 of those samples was 1.23 s, and nine in ten lay between 1.06 and 1.41 s.

## The slowest jobs

The slowest 32 jobs ran on 22 machines, and 30 of them overlapped another job on their machine. Their median size was 16,823 files, against 4,813 files for all jobs.
The 2,099 jobs that had their machine to themselves had a p99 of 0.74 s. So the tail is the CI machine's two cores, as it is [in the standard burst](083-what-the-slowest-jobs-wait-for.md).

## A wrong guess, and what it cost

Starting 70 machines had taken 170 s, and we expected 320 machines to take 3 to 7 minutes. They took 11 minutes, and machines count against our budget while they start.
That left time for one of three planned runs. We kept the plan's order, and dropped the standard burst and the killed cache.

The sampling above suggests a cheaper method. Use 70 machines for a p99, and keep the whole region for what only it can show: the balance between nine caches, and the loss of one.
By that rule, the run with the killed cache should have come first.

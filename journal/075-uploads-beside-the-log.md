# 75. Uploads beside the log, against uploads through it

## What holds today

- Uploads still go through the Raft log, as [decision 68](068-uploads-through-the-log.md) describes. No format changed.
- After a large write, a replica drops the written pages of the log and of the uploaded contents from the page cache.
- The rival design was built far enough to measure, and then removed. It is commit d0fe450.

## The problem

`asset` missed its goal of 4 s, and small lands beside it missed their target. Decision 68 had rejected the alternative by argument alone. It blamed the disk: every byte is written twice on each replica.

## The rival

The replica that takes a batch sends it to all members, on connections of their own. Each member appends the batch to a file and syncs it. Once a majority has done so, the replica
proposes only the receipts, each with its object's place in that file. So each byte is written once, and the log stays small.

We built the whole path of writing and reading, and nothing else. A complete design also needs these, and each can only make it slower:

- A follower must not acknowledge a receipt whose bytes it lacks. Otherwise two disks that are emptied one after the other lose an acknowledged land.
- Snapshots must carry the files, and a restart must find them. The prototype lost its contents at our first restart.
- A file may be deleted only when neither the state nor any log entry refers to it. Batches that were never proposed must expire.
- The simulation needs the files on its simulated disk. The path through the log must stay as well, for clusters at an older feature level.

## Measurements

Each row is one pair of consecutive runs on the same machines. The report (`b393457:reports/fleet/upload-designs/README.md`) has the conditions, and says which runs were checked.

| Workload and client | The land: through | Beside | Small lands in the worse far region: through | Beside |
|---|---|---|---|---|
| `asset`, 24 batches through one cache | 4.45 s | 4.29 s | 226 ms | 200 ms |
| `asset`, 16 batches through one cache | 4.55 s | 4.02 s | 173 ms | 138 ms |
| `asset`, paced through both caches | 3.27 s | 3.10 s | 170 ms | 137 ms |
| `sweep`, 24 batches | 2.16 s | 2.14 s | 107 ms | 107 ms |
| `sweep`, 12 batches | 2.44 s | 2.02 s | 173 ms | 115 ms |

Our very first pair gave 3.36 s through the log and 4.63 s beside it. The two runs had picked different caches, and [new connections](076-cold-connections.md) held back both for up to 2.6 s.

**The rival is faster, by 1 to 17% of the land.** It also spares small lands. In the third pair, 168 lands took over 40 ms at the leader when the bytes went through the log, and 9 when they went beside it.
That run of the rival had only two thirds of the small lands.

The log gives small lands the same protection if a replica has four upload entries under way instead of eight. `asset` then landed in 3.65 and 3.67 s, with small lands at 131 and 108 ms.
So at equal harm to others the rival saves about 0.55 s of the land. The slowest job took 4.99 s with the rival, and 5.20 and 5.21 s without it. Neither reaches the goal.

## Why the log stays

Half a second on a land of 300 MiB does not pay for a second way to make bytes durable, which would need its own answer to every fault. The network of these machines limited both designs to about 100 MB/s.
On a faster network the rival's lead would grow, and this decision should be measured again.

## The disk was not the limit

Decision 68 took 350 MB/s for the speed of the disk. It is the speed at which these virtual machines get memory that they have not used for some seconds, because they return free pages to their host.

| Writing 300 MiB, on one CI machine | Speed |
|---|---|
| To `tmpfs`, in new pages | 254 and 390 MB/s |
| To `tmpfs`, in pages that were just freed | 2,200 MB/s |
| To the disk with a sync every 2 MiB, in pages that were just freed | 1,100 MB/s |
| The same, bypassing the page cache | 2,100 MB/s |

Each byte of an upload took two new pages of the page cache. A replica now drops those pages once they are synced, and the next write reuses them. With four entries under way,
`asset` landed in 4.44 s without that, in 4.10 s when the log's pages were dropped, and in 3.65 and 3.67 s when the contents' pages were dropped too. The first two are single runs.
The price is that a cache which asks late for an upload makes the replica read its disk. On a machine whose memory is always resident, we expect no gain.

## What failed

- **Putting off the flush until the upload pauses,** with 400 MiB more memory and 16 entries. The land took 3.60 s instead of 3.36 s, and small lands rose to 266 ms. One log write of 19 MiB took 423 ms.
- **Making the job's download more parallel.** The node cache already fetches, verifies and writes a large file as a pipeline. We tried requests of 8 chunks instead of 32, and faulting the file's pages in on both cores.
  In region 0 the checkout took 1.4 and 1.9 s as it was, and 1.6 to 2.1 s with the changes. In region 1 all variants ranged from 1.8 to 5.4 s. Plain TCP needed 1.0 s for these bytes in region 0, and 2.4 to 4.4 s in region 1.
  In a profile in region 1, the machine was 44% idle and spent 19% on new pages. We kept neither change.

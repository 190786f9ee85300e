# 46. Keeping small lands fast beside a file of 1 GiB

## What holds today

A regional cache writes its disk out in steps of 2 MiB as it goes. The kernel therefore never flushes hundreds
of megabytes at once in front of a replica's fsync on the same disk.

## The problem

While a file of 1 GiB landed and 100 jobs read it, small lands had a p99 of 157 to 433 ms. The target is 100 ms. We had
blamed the upload, the jobs' disk and the jobs' cores in turn ([decision 26](026-land-throughput.md)). We suspected the
caches' threads next.

**How we knew.** An instrumented build logged each step that took over 10 ms. The steps were the load generator's start,
the cache's handler, its call to the leader, the verdict, and each replica's log write. A probe timed how long each
node's runtime took to notice a packet. We compared those times with the disk's counters, second by second. The table
gives the worst time in each second, in ms, from one run on a nearly idle machine:

| Second | What went on | Disk, MB/s | Small land | Log write | A cache's runtime |
|---|---|---|---|---|---|
| 6 | The upload | 666 | 14 | under 10 | under 10 |
| 8 | The caches fill, and send 10 GiB | 12 | 35 | 25 | 16 |
| 9 | The same, and **the kernel writes out the caches' files** | 1,047 | **214** | **162** | 12 |
| 11 | Jobs read | 14 | 19 | 10 | under 10 |

The caches' threads were not the cause. Each cache had written over 500 MB to its disk tier without syncing. When the
machine's dirty pages passed the kernel's threshold, all of that data went to the disk at once. The fsyncs of the three
logs queued behind it. This happens once in a run and lasts half a second, which affects 2% of the lands. Any cache that
shares a disk with a replica would cause it, after 30 s at the latest.

**Options.**

- **Direct I/O** for the disk tier. We did not try it. A block would go out in one write of 32 MiB or more, and a cache
  that restarts would lose the page cache.
- **An fsync after each batch.** We did not try it. The disk tier's queue holds 32 MiB, and drops what a slower writer
  cannot take.
- **A thread that follows the writer** and calls `sync_file_range` on 2 MiB at a time. We chose this. The page cache
  remains the buffer, and an fsync has to wait for only one such step. On a disk that is too slow to keep up, the kernel
  takes over as before.

In alternating runs, the p99 went from 221, 342 and 548 ms to 40, 42 and 40 ms (`b393457:reports/trunk.md`). The
price is that a cache's bytes always reach the disk, even those that the cache would soon have replaced.

**What this does not cure.** Lands are still slow if CI machines keep their files on the replicas' disk. Unmounting an
overlay syncs the whole file system, including each machine's copy of the large file. With five or six such machines,
the disk wrote 2 GB/s for six seconds, and small lands took up to a second.

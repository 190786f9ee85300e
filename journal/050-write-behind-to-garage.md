# 50. What limits write-behind to Garage

## What holds today

Garage does all of a node's database writes under one lock, which limits three nodes to several hundred
objects per second. Garage on SQLite does not sync each write, so real data needs LMDB, at about half the
rate. No land waits for Garage: [uploads go through the log](068-uploads-through-the-log.md), and write-behind has a second queue for them.

## The problem

On the second fleet, Garage stored 315 objects a second, but 80 lands a second bring 400 objects a second. The backlog
grew throughout the run.

**Method.** Three VMs of 4 cores ran Garage, with an empty store. A fourth VM put new objects for 25 s, 128 at once. The
sizes were those of compressed source files, of which 18% are over 3 KiB and so need a
[multipart](010-interrupted-puts-in-garage.md) put. Each row is one run. The unchanged setting, run twice, gave 951 and
1,031 objects a second.

| Try | Objects a second | Notes |
|---|---|---|
| As it was | 920 | Garage's cores were 57% idle. Each disk wrote **230 MB/s**, for 3 MB/s of objects |
| Only objects of 1 KB; only objects of 10 KB | 2,882; 262 | So the 18% that are multipart take 70% of the time |
| No hedging | 951 | |
| 32 puts at once; 384 at once | 796; 1,127 | The gain is only postponed work; see below |
| `TCP_NODELAY` forced on Garage's sockets | 935 | |
| 16 threads in Garage; the same with 384 puts at once | 1,186; 1,185 | The gain is only postponed work |
| LMDB | 477 | |
| Plain puts, which are unsafe | 1,635 | |
| SQLite pages of 2 KiB; 1 KiB; 1 KiB and tables without row ids | 1,004; 982; 933 | Disk writes fell from 284 MB/s to 212, 177 and 158 MB/s |
| Two Garage nodes on each machine; three | 1,191; 1,224 | |

**The limit** is in Garage. A node does all its database writes under one lock, one transaction at a time. It also
copies its write-ahead log into the database under that lock. Garage's source shows that a small object takes about 3
transactions on every node, and a multipart object about 40. All of a bucket's objects are also in one partition, with
one Merkle tree. That tree's upper nodes, some 9 KB, are rewritten for each object. More requests or threads only delay
the updates of that tree. The tree fell 19,000 to 23,000 entries behind, against 4,000 otherwise.

These machines were three times faster than the fleet's. The 230 MB/s of disk writes suggested why, so we capped their
disks at 100 MiB/s. The table gives objects a second, over 20 s each:

| As it was | Two nodes a machine | Pages of 1 KiB | **Both** |
|---|---|---|---|
| 391 | 439 | 661 | **741** |

That reproduces the fleet's figure. It does not prove that the fleet's disks were the cause, since we did not record
their activity.

**Our own share of the problem.** We hedge a request, that is, send it a second time, if it takes four times the usual
latency. A multipart put takes six times as long as a plain put, but both kinds counted towards the same mean latency.
In one import, 7,662 of about 35,000 multipart puts were sent twice. In each of the fleet's runs, 634 to 805 puts were
sent twice.

**We made three changes.** Multipart puts have a mean latency of their own. `scripts/garage` starts SQLite with pages of
1 KiB. `GARAGE_NODES_EACH=2` runs two nodes on each machine, for speed. We measured one run each, with three replicas, a
cache and 200,000 files (`b393457:reports/write-behind.md`):

| | Before | With all three |
|---|---|---|
| The import, until all is stored | 271 s | 186 s |
| Puts sent twice in 30 to 40 s at 80 lands a second | 582 | 1 |
| Higher rates | 170 a second fell behind by 280 objects a second | 147 a second held for 3 minutes |
| 80 lands a second, disks capped at 100 MiB/s | Not measured | **Fell behind**: 365 objects a second |

A full store is slower than an empty one. Over 180 s, the rate fell from 936 to 750 objects a second before the changes.
With two nodes and small pages it fell from 1,241 to 850.

**Not built.**

- *A plain put for the first try.* It is safe only if no other put of that key was acknowledged, and a paused leader's
  request can arrive at any time. Sending all repeated puts to a second key would fix that, but would cost readers a
  second request.
- *Storing the bytes beyond 3 KiB in the object's headers*, which Garage writes in one step. We guess that this would
  double the rate. But the stored object would no longer be simply its bytes.
- *Several buckets*, so that more Garage nodes share the table of objects. It changes where every object is stored. That
  is the next step, should one be needed.

**Wrong guesses.** We thought that the stalls of 44 ms mattered. Garage does leave Nagle's algorithm on, but turning it
off changed nothing under load. From the runs with uncapped disks, we also concluded that small pages were useless.

## Garage on SQLite does not sync each write

We found this while reading Garage's source for the work above. `metadata_fsync = true` means `synchronous = NORMAL`,
with which SQLite syncs its log only at its own checkpoints. We put 100 objects into three nodes on one ext4 image,
waited a second, and shut the file system down without flushing. In three runs, **6, 4 and 2 acknowledged objects were
gone**. With LMDB none was lost, in three runs. Our fault runs cut the power of only one node at a time, so another copy
covers the loss.

The replicas drop a content half a second after the store has accepted it. So data is lost if two zones lose power
together. Holding contents longer would not cover uploads, and would depend on the kernel's write-back timer. So we
added `GARAGE_ENGINE=lmdb`, which runs at half the rate, and
[operations.md](../docs/guides/operations.md#the-blob-store) asks for it. The benchmarks use SQLite.

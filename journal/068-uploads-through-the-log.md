# 68. Sending a large land's contents through the log, as a pipeline

This replaces uploads to the blob store, and the large inline lands of [decision 23](023-long-lands-in-the-log.md).

## What holds today

- A client uploads contents in batches of 2 MiB while it is still packing the rest. A land that fits in one batch sends its contents inline.
- Before each batch, the client asks which of its contents the replicas already have, and leaves those out.
- A replica verifies a batch and puts it into the Raft log, in entries of 512 KiB. Each replica has at most four such entries under way, so small lands pass
  between them. An upload is durable on a quorum, and no land waits for the blob store.
- The state keeps a *receipt* for each uploaded object, with its size. Any replica checks a land against the receipts, and reads no chunk again.
- An upload is *held* until an accepted land names it. Only then does the leader copy it to the blob store. Other uploads expire after 3 to 6 hours. A land that names part of an upload stores only that part.
- Uploads that the blob store lacks may take 4 GiB. From 2 GiB on, the leader moves the oldest held uploads to [staging](094-staging-and-garbage.md). At 4 GiB, uploads wait. So a land may be
  larger than that limit, and then proceeds at the blob store's speed.
- Uploads and the contents of small lands have separate queues and separate limits. Both queues keep equally many puts under way.
- The state writes contents straight into its table files, and not through its journal.
- A replica reads a long land's index rows before the verdict, because every other land waits during a verdict.
- [Decision 75](075-uploads-beside-the-log.md) measured the alternative, and found that the limit below was new memory and not the disk. [Decision 77](077-small-lands-beside-an-upload.md) paces the batches.

## The problem

[At the start](066-hard-bursts-starting-point.md), the land of `sweep` took 5.7 s and the land of `asset` took 40.2 s. They took different paths. The 30,000 small
files of `sweep` went inline in one request of 97 MB, and each hop waited for the whole of it. The chunks of `asset` went to Garage, at 8 MB/s. A replica that
had not taken the upload then read every chunk back from Garage, to check its size.

## The design

**Through the log, or beside it.** We chose the log without building the alternative. Bytes beside the log would need their own answers to a replica with an old
or empty disk, to snapshots, and to changes of membership. The log already has those answers, and the simulation tests them. What the alternative offers is one disk
write for each byte. The log started with three, and now has two.

**Holding uploads.** The simplest design stores every upload at once. But the client now streams all contents before the verdict, so a codemod that conflicts would
leave 97 MB in a blob store that never deletes anything. Holding uploads prevents that. The retry after the conflict then sends only what has changed.

**Expiry races with a land.** A replica finds a receipt, and the upload may expire before the land is judged. So the land carries the numbers of the uploads that it
relies on, and the state machine checks them. A land of 30,000 files names about 200 uploads. Naming each object instead would have added 30,000 lookups to the verdict.
The price is that one named object gets its whole entry stored, up to 512 KiB of other contents included. The upload quota bounds that.

**One object in several uploads.** A reference count would cost a read for each uploaded object, in the thread that applies the log. Instead the receipt names the newest
upload, and uploads expire strictly in order. `crates/server/state/src/uploads.rs` has the argument.

**Receipts for chunks last for good.** No file list names a chunk, so nothing else tells a replica that it has one. After we changed one byte of a 5 GiB file,
`trunkline land` uploaded 1.2 MB.

## Measurements

There were three replicas and six regional caches of 4 cores, three Garage machines of 2 cores on LMDB with fsync, and six CI machines. The regions were 40 ms apart, and the
large land came from a far region. The repository had 200,000 files, and other writers landed 80 changes a second.

**Each row is one run, on shared virtual machines.** The host took up to two of a replica's four cores in some seconds. With six CI machines, `asset` has one job, `move` has 13 and `sweep` has 32,
so the column for jobs shows the slowest. That column also gains from the work on the regional caches and the node cache that went on at the same time. Each step includes the steps
above it, unless it says otherwise. The builds had switches and timers that were not committed. The reports are in `b393457:reports/fleet/large-lands`.

| Workload | Step | The land | Slowest job | Small lands' p99 by region, ms | Report |
|---|---|---|---|---|---|
| `asset` | The start, on 32 CI machines | 40.2 s | 44.6 s | 16, 54, 54 | |
| | Uploads through the log | 3.57 s | 7.98 s | 97, 166, 166 | `a-asset` |
| | Asking first, and prefetching in the caches | 3.17 s | 6.21 s | 104, 155, 154 | `c-asset` |
| | Contents bypass the journal | 2.77 s | 5.80 s | 75, 87, 95 | `b-asset` |
| | A buffer of 192 MiB instead of 80 MiB (not kept) | 2.88 s | 5.19 s | 50, 95, 77 | `d-asset` |
| | 16 connections instead of 6 (not kept) | 2.83 s | 4.59 s | 77, 99, 109 | `e-asset` |
| `sweep` | The start, on 32 CI machines | 5.7 s | 44.9 s | 62, 173, 154 | |
| | All steps up to the journal | 1.76 s | 2.23 s | 110, 158, 184 | `c-sweep` |
| | Reading index rows ahead, with the larger buffer and 16 connections | 2.58 s | 3.85 s | 87, 101, 113 | `e-sweep` |
| | The same build again, on a quiet cluster | 1.66 s | 2.23 s | 55, 104, 87 | `f-sweep` |
| `move` | The start, on 32 CI machines | 0.8 s | 1.39 s | 79, 65, 756 | |
| | Uploads through the log | 0.67 s | 1.45 s | 29, 172, 239 | `a-move` |
| | All steps up to the journal | 0.62 s | 1.37 s | 44, 125, 96 | `b-move` |
| | Reading index rows ahead, with the larger buffer and 16 connections | 0.84 s | 1.18 s | 241, 70, 60 | `e-move` |

The two runs of one build of `sweep` differ by 0.9 s in the land alone, so small differences between rows mean little.
The combination that we kept, with rows read ahead, six connections and 80 MiB, has no row of its own. No job failed. The checker found no wrong answer, except in `b-move`, where it listed 1,596
lands "that nobody sent". The auditor had missed the previous run, and the five change ids that the report prints carry that run's seed. During `e-sweep` and `e-move`, the audit of an earlier run
was probably still reading through a cache of region 0. We suspect that of the slow small lands in region 0 of `e-move`, but did not confirm it.

**Garage** held everything 117 s after the land in `f-sweep`, from a backlog of 31,740 objects at its peak. That was the only run in which we waited for it.

**A file larger than the limit.** On one machine, with one replica and a folder as the blob store, `trunkline land` sent a 5 GiB file in 54 s, and the file read back equal. The client's peak memory was 380 MiB,
and the replica's was 1.2 GiB with the larger buffer.

### Three disk writes for each byte

With uploads in the log, the replicas' disks wrote 352 MB/s while the replicas received 118 MB/s. `dd` gave 319 to 458 MB/s on those disks. Each byte went to the log, to `fjall`'s journal and to a table file.
The state now ingests contents into table files just before the commit that makes the rest of a flush durable. If a crash comes between the two, replaying the log writes the same keys again.
Removals still go through the commit. Ingestion syncs every 8 MiB, so that an fsync of the log never waits behind a whole flush. On one build with a switch, the land fell from 3.17 s to 2.77 s,
and small lands in far regions fell from 155 ms to under 100 ms.

### The verdict holds up small lands

Reading 30,000 cold index rows made the verdict of `sweep` long enough for small lands to miss their budget of one round trip and 100 ms. The replica that takes a long land now runs the rule dry while the
fragments are replicated, which fills the row cache. The followers do not, so they are the control in the same run.

| Applying the verdict | The leader, with rows read ahead | The two followers |
|---|---|---|
| `sweep` | 45 ms | 142 and 142 ms |
| `move` | 67 ms | 108 and 126 ms |

The large land pays for it: the dry run and the fragments together took 170 ms for `sweep` and 140 ms for `move`. A land that is sent to a follower gains nothing. Regional caches send lands to the leader.

## What failed

- **A larger buffer.** We guessed that the flush held back `asset`, and let 192 MiB of contents wait in memory. The land took 2.88 s instead of 2.77 s. We kept only the separate accounting, so that an upload
  that fills its buffer does not make other lands wait as if their own index rows were unflushed.
- **More connections.** One new TCP connection between the regions moved 62 MB/s, and six moved 237 MB/s together. So we gave each of up to 16 concurrent uploads a connection. `asset` was no faster, and the replicas
  received less in its first second. We went back to six connections, each filled to 4 MiB before the next is opened.
- **Not sending what the server has broke a repair.** Landing a content again used to replace a copy that the blob store had lost. The replicas now answer that they have it. A review found this, and `trunkline land --upload-all` now sends everything.

## What limits a large land now

`asset` moves about 140 MB/s. The busiest replica's disk then writes about 350 MB/s, which is near its limit, and the connections between the regions are not far from theirs. We did not separate the two.
`sweep` spends 0.8 to 1.1 s packing, on all four of the sender's cores. The rest is the last batches, the file list and the verdict.

`trunkline land` reads the objects of a commit from its local store on one thread, and compresses them earlier, in `commit`. The benchmark packs and uploads in one step. We did not time the command on 30,000 files.

## Tests

The simulated clients now send contents that are too large for one entry, and some of them land so late that their upload expires. When we made a land forget its uploads, all ten scripted scenarios that we ran failed,
and each reported a lost content.

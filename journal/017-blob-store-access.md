# 17. Reading and writing the blob store, and a regional cache's disk

## What holds today

The blob store is a folder or an S3 bucket, and is used with many requests at once. A request that is
unusually slow is also sent to a second endpoint. After 3 s without any answer, reads fail at once until a
probe succeeds. A regional cache's disk no longer uses `foyer`; see [entry 150](150-a-regional-caches-disk.md).

## Background

The figures come from single runs of `crates/core/store/examples/store_throughput.rs`, on a 32-core machine shared with
builds (load 15 to 140). Objects have 3,000 bytes unless stated otherwise. The worst bug here has its own page:
[decision 10](010-interrupted-puts-in-garage.md).

## A folder

This section describes the first design. [Decision 42](042-write-behind-to-a-folder.md) describes what replaced it. Each
put syncs its file and its folder, so speed comes only from having many puts in flight.

| Puts at once | Puts a second, two runs of 30,000 |
|---|---|
| 16 | 4,200 and 4,700 |
| 48 | 7,000 and 7,900 |
| **128** | 8,300 and 9,700 |

Storing 200,000 objects took 21 s. Half the CPU is spent in `fsync`. We guessed that fewer threads would waste less CPU,
and were wrong: at all three settings, a put and a get together cost 0.4 to 0.5 ms. We did not try one `syncfs` for each
batch, since `syncfs` waits for whatever else the machine is writing. The 256 subfolders are made at the start, because
a put does not sync a folder that another put has only just created.

Reads through the crate `object_store` ran at 20,700 a second. That crate moves to a blocking thread once to open a
file, and again to read it. Reading and verifying groups of 32 files on one thread gives 83,000 to 103,000 reads a
second.

## Garage

With 128 requests at once, Garage handled 1,770 puts and 13,200 gets a second. For objects of 10,000 bytes it handled
450 puts and 2,800 gets a second. That was before larger puts became multipart (see
[what limits Garage now](050-write-behind-to-garage.md)). Requests go to the endpoints in rotation. A request that takes
four times the usual latency, and at least 250 ms, is also sent to another endpoint. If the store is slow for everyone,
the usual latency rises, so the store gets no extra load.

We found two faults by pausing Garage's processes in tests. Killing the processes had been harmless.

- **One paused node stalled puts to the other two nodes** beyond our 20 s limit. Garage waits 300 s for a peer before it
  tries the next one. `scripts/garage` sets `rpc_timeout_msec = 2000`, and so should any deployment.
- **With all three nodes paused, readers hung for over 30 s.** The cache noticed that the store was silent, and turned
  to the replicas. Each replica then waited 20 s on the same store, while its request held one of the cache's few slots.
  We had put the check for silence in the wrong layer. It is now in the store's own client. After 3 s in which no
  request was answered, reads fail at once until a probe succeeds. Each node has to notice for itself, so the first
  readers can wait 3 s for the cache and 3 s for each replica.

## Far regions: the store, or through the replicas?

Reading S3 costs a round trip for each object. A replica can instead read the store from nearby, and stream a batch to
the far region. We compared the two with one cold job of 4,000 files, two caches and Garage. A TCP proxy added 40 ms,
but it does not model slow start or packet loss.

| | Checkout, three runs | Replica CPU |
|---|---|---|
| The store, 128 reads at once from each cache | 946, 967, 932 ms | 0.01 s |
| The store, 512 reads at once | 856, 959, 602 ms | 0.01 s |
| Through the replica | 977, 883, 548 ms | 0.6 to 0.7 s |

We expected batches to win clearly. They were within the noise of simply asking the store for more objects at once. They
also put a cold region's work on the nodes that order lands. A cache with no `[store]` setting does read through the
replicas, which suits a region that should hold no key to the store. One job was too small a trial. Under a burst, the
round trips to the store were ruinous, and far regions now fill from the first region's caches
([decision 18](018-regional-cache-ownership.md)).

## The cache's disk

A regional cache's disk uses `foyer`'s block engine. The engine appends, evicts the oldest block and never calls fsync.
We check the hash ourselves on every read. We did not try other libraries.

`foyer` came with a trap. Its dependency `fastant` calibrates the processor's time-stamp counter before `main`, in every
process that links it. A run that did nothing took 22 ms of CPU instead of 2 ms. All roles share one binary, so every
job would have paid that. We noticed it from the name `small_ctor` in the build's output. `patches/fastant` gives
`foyer` the two types that it uses, built on the standard clock.

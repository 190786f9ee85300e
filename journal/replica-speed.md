# How fast a trunk of three replicas is

## On a quiet machine

32 cores shared by three replicas, two caches and the load generator; one disk, which also holds the blob store's
folder; TLS and fsync on. **One run each**, of `trunkline-bench run`, with no wrong answer in any. They were taken
just before path history got a thread of its own in derivation.

| Workload | Result | Target |
|---|---|---|
| Import of 200,000 files | 21 s; largest process 1,170 MiB | 2 minutes, 2 GiB: met |
| `lands --seconds 20`, 80/s | p50 3.8 ms, p99 24.0 ms; 13.5 ms for lands of up to 100 KB | 25 ms: met |
| `big-change --seconds 12 --files 20000` | 50,000 files in 4.8 s; small lands p99 50 ms, worst 90 ms; no election | 10 s, 100 ms: met |
| `ceiling --rate 6000 --seconds 15 --files 50000` | all accepted, p50 103 ms, p99 352 ms; readable in the caches p99 4.3 s | |
| The same at `--rate 10000` | 150,000 verdicts in 18 s, but only 4,220 accepted a second | 7,600: **not shown** |

At 10,000 a second, lands queued for seconds, and half of them met a true conflict, presumably because their bases
grew old among so few files. A run just above 7,600 on the full repository is still to be made.

Two runs gave no figure. `peak` needs more open files for its 23,000 writers than that machine allowed, and the 100
copies of `big-file` filled its disk (the 1 GiB land itself took 2.6 s). On a machine with a load average above 100,
`peak` with 2,000 writers accepted 2,090 lands a second for 15 s in its best run, at a p99 of 434 ms, and 840 in its worst.

## What limits it

- **The blob store.** A local folder took the import's objects at about 8,000 a second, and 3,000 on a busy machine.
  That bounds the rate that can be held for good, at an estimated 1,600 usual lands a second. Above it the backlog grows, up to
  `backlog_bytes_max`. The store's fsyncs also share a disk with the log's here.
- **One thread applies.** About 80 µs a usual land, on a busy machine. It has no priority over the threads that serve
  requests, so when cores are short it spends most of its time waiting for one.
- **Memory under the highest rates.** A replica reached 4.4 GiB at 6,000 lands a second. We suspect views built far from
  their checkpoint while derivation lagged, and now build those one at a time; the effect is not measured.

## Not measured

Latency, memory and restart time after a million lands; old bases against new ones; a changeset of 3 million files.

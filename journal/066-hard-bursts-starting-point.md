# 66. The hard bursts: how they are generated, and where their time went at the start

## What holds today

`trunkline-bench` has a workload for each hard burst, and `tools/bench/machines` runs them on separate machines
([how](../docs/design/benchmarks.md#many-machines)). A land's bytes are made before its clock starts. A large land takes the
client library's path that `trunkline land` takes. Ordinary lands never touch the last tenth of the projects, so figures
from before this change do not compare exactly with later ones. The factor of 1.8 for the bytes of `crowded` below was [an error of measurement](084-fewer-bytes-for-a-crowded-region.md).

The table is the starting point against which later designs are judged. It shows the product of 914f062, one run each.
No run had a wrong answer or a failed job. The reports are in `b393457:reports/fleet/914f062`.

| Workload | Jobs | p50 | **p99** | The land | Small lands' p99 by region, ms | CPU a job | Bytes a job | Bottleneck |
|---|---|---|---|---|---|---|---|---|
| `burst` | 1,685 | 0.15 s | **0.50 s** | 10 to 14 ms | 18, 57, 56 | 251 ms | 6.2 MB | Jobs that overlap on one machine |
| `sweep` | 169 | 39.7 s | **44.9 s** | 5.7 s | 62, 173, 154 | 462 ms | 7.5 MB | Caches ask the blob store for contents that it does not hold yet |
| `move` | 67 | 0.16 s | **1.39 s** | 0.8 s | 79, 65, 756 | 272 ms | 9.0 MB | The land, then the first checkouts |
| `asset` | 4 | 37.0 s | **44.6 s** | 40.2 s | 16, 54, 54 | | 322 MB | Uploads wait for the blob store |
| Beside `asset` | 135 | 0.17 s | 0.45 s | 10 ms | | | 7.2 MB | |
| `crowded` | 700 | 0.33 s | **2.32 s** | 11 ms | 17, 82, 66 | 518 ms | 12.9 MB | The CI machine's two cores |
| `crowded-overlap` | 700 | 0.53 s | **3.83 s** | 13 and 16 ms | 22, 165, 57 | 536 ms | 13.1 MB | The same, and the caches' network at the peak |
| `real-size` | 34 | 4.9 s | **9.8 s** | 9 ms | 17, 55, 57 | 5,491 ms | 135 MB | Reading through the overlay, then the checkout |
| `surge` | | lands 0.29 s | **lands 4.55 s** | | 2,614, 3,859, 5,970 | | | The leader's CPU |

## The machines

There were three replicas, three Garage machines on LMDB with fsync, and two caches in each of three regions, all with 4 cores.
The regions were 40 ms apart. There were 32 CI machines of 2 cores, which ran a third of each workload's jobs. `crowded` had 70 CI
machines in one far region. Each region had a machine for its writers, and one more machine in a far region sent the large lands.
TLS and tokens were on. One import served all runs, in the order `burst`, `real-size`, `move`, `asset`, `sweep`, `crowded`,
`crowded-overlap`, `surge`. The blob store caught up between runs.

All were virtual machines on AMD EPYC processors. Their traffic passed through a tunnel process on their own cores, in packets
of up to 60,000 bytes. We renamed that process to `network-tunnel` in the reports, and the host's agent to `vm-agent`.
The kernel was Linux 7.3.0. It had file-backed and compressed EROFS, overlayfs, FUSE with passthrough and io_uring, and user namespaces.
It lacked ublk, fs-verity, and the sharing of EROFS pages between images.

## One slow job of each workload

**`sweep`.** The slowest job waited 5.4 s for the land, 38.6 s for its checkout, and read for 1.0 s. The land took 5.7 s. The sender hashed
and compressed for 1.2 s, and sent 97 MB in about one second. The machines' traffic shows that the rest was one hop after another: from the cache
to the leader, from the leader to the followers, and then applying.

The checkouts all ended at about the same moment, while each cache used under one core. The feed does not list the changes of a large land,
so a cache does not know that the land's contents are still on the replicas, and asks the blob store first. In the 25 s for which we have
their counters, the caches sent 20,365 reads to Garage, about 800 a second, and 1,454 of them found an object. At that rate 30,000 contents take 38 s.
The blob store held everything 174 s after the land.

**`asset`.** The slowest job waited 40.2 s for the land, 3.6 s for its checkout, and read for 0.8 s. The replicas took 212 s in all to answer 37 uploads
of 8 MiB, six at a time, because each upload waits for Garage. That is 8 MB/s. Garage was already behind with the small lands' contents.
The ordinary jobs beside it had ended before the file had landed, so this run does not show what fetching the file costs them.

**`move`.** The slowest job waited 0.3 s for the land, 1.0 s for its checkout, and read for 0.1 s. Later jobs were as quick as in the standard burst.
The sender hashed the files in 93 ms, and sent no contents. Some small lands of region 2 took 0.8 s. We did not find out why.

**`crowded`.** The slowest job read 19,067 files and overlapped four other jobs on its machine. Its checkout took 1.3 s, and reading took 1.9 s.
Over all jobs the p99 of reading, 1.4 s, was above that of the checkout, 1.1 s. Reading needs no cache.

| Each of the two caches | `crowded` | `crowded-overlap` |
|---|---|---|
| Sent, mean and highest second | 389 and 605 MB/s | 465 and 686 MB/s |
| Cores of 4 in use, mean and highest second | 1.85 and 2.83 | 2.36 and 3.17 |
| Of those, the cache's process | 0.95 and 1.59 | 1.22 and 1.79 |
| Of those, the tunnel | 0.53 and 0.83 | 0.66 and 0.87 |
| Jobs a second for each cache core | 7.6 | 8.2 |
| Jobs for each second of the cache process's CPU | 32 | 27 |

So the cache's CPU is not the bottleneck. The caches' network is close to being one: in the four seconds of overlap each cache sent a level 590 to 660 MB/s,
and the median checkout took 285 ms instead of 151 ms. We did not measure these machines' highest rate. Jobs fetched 1.8 times the bytes that their
machines had never read.

**`real-size`.** The slowest job named scattered files and overlapped two others. Its checkout took 3.2 s, and reading took 6.6 s. The median job took
1.7 s and 3.2 s. The CPU time was split evenly between the node cache and the job's own processes. The caches were nearly idle.

**`surge`.** The leader used 3.3 to 3.5 of its 4 cores throughout, and each follower about 1.3. For six seconds the p99 was under 0.4 s. Then the nodes
began to refuse lands as overloaded, 37,145 times in all, and the p99 rose to 7.6 s for the lands of one second. Of 40,000 lands 32,255 were accepted and the rest refused.
The run left 101,000 objects for the blob store, and we did not wait for them.

**Garage** wrote about 100 MB/s to each disk in every run, and took about 250 objects a second. So it fell behind at 80 lands a second: after the standard
burst's 64 s it needed 25 s more.

## Decisions in the replayer

**A refused land.** A job on another machine learns its land's number from the watch stream, where a refusal leaves no mark. Such a job waited until the writer
would have given up, 30 s. Replayers must not talk to each other. So the writer now lands an empty change whose id names the refused land. It does so only if another
replayer waits for that land, and the checker allows such a change only if that land was refused.

**Making the bytes.** One thread makes the JSON bodies up to 256 MiB ahead. The files of large lands are written to the disk before the run. Reading, hashing, compressing,
uploading and retries stay inside the clock. Large lands come from a machine of their own, so that their CPU time does not delay the small lands that are being measured.

**The files that `move` moves.** A working copy does not send a content that one of its deleted files had, so the replayer does not either. The files must therefore be
in the trunk, unchanged, however many runs have used the import. We considered landing a fresh copy in the warm-up, and rejected it: a replica remembers the contents that it has
just looked up, which would flatter the move. Instead no other land touches the last tenth of the projects, and the trace ends by moving them back. A second `move` on the same
servers may profit from that memory, so restart them first.

**The first job of a burst** is due at the same moment as its land. Otherwise the p99 of `asset`, with its few jobs, would depend on the draw.

**Overlapping bursts** have half of the jobs each, last 7 s and start 3 s apart. They span the same 10 s as `crowded`, and their peak rate is 1.4 times as high.

**The import** runs with Garage's fsync off, and Garage is restarted with fsync on before any run. The store held the 200,000 files after 139 s.

## Wrong guesses

- **That `move` needs new work in the product to get under 2 s.** An earlier measurement gave 12 s, with a replayer that made the bytes inside the clock. Sent as a working copy sends it, the land takes 0.8 s.
- **That `sweep` waits only because nothing is prefetched.** Most of the wait is the order in which a cache asks its sources.
- **That `crowded` is bound by the caches' network.** An earlier measurement, with another generator and on other machines, gave 7.5 s. Here the tail is on the CI machines. On slower networks both would count.

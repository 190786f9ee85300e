# 26. What limits the rate of lands

## What holds today

On one 32-core machine, three replicas accepted about 10,000 small lands per second for short periods. The
single thread that applies the log is the first limit. The rate that can be sustained is set by write-behind
to the blob store.

## On a quiet machine

Three replicas, two caches and the load generator shared 32 cores. They also shared one disk, which held the blob
store's folder too. TLS and fsync were on. Each row is **one run** of `trunkline-bench run`, and no run had a wrong
answer. We took them just before the derivation of path history got its own thread.

| Workload | Result | Target |
|---|---|---|
| Import of 200,000 files | 21 s; largest process 1,170 MiB | 2 minutes, 2 GiB: met |
| `lands --seconds 20`, 80/s | p50 3.8 ms, p99 24.0 ms; 13.5 ms for lands of up to 100 KB | 25 ms: met |
| `big-change --seconds 12 --files 20000` | 50,000 files in 4.8 s; small lands p99 50 ms, worst 90 ms; no election | 10 s, 100 ms: met |
| `ceiling --rate 6000 --seconds 15 --files 50000` | all accepted, p50 103 ms, p99 352 ms; readable in the caches p99 4.3 s | |
| The same at `--rate 10000` | 150,000 verdicts in 18 s, but only 4,220 accepted a second | 7,600: **not shown** |

At 10,000 lands a second, lands queued for seconds, and half of them met a true conflict. Presumably their bases grew
old while they waited, among so few files. A run at just above 7,600 lands a second on the full repository is still to
be made.

Two runs gave no figure. `peak` needs more open files for its 23,000 writers than that machine allowed. The 100 copies
that `big-file` makes filled the disk, though the 1 GiB land itself took 2.6 s. We also ran `peak` with 2,000 writers on
a machine with a load average above 100. The best run accepted 2,090 lands a second for 15 s, at a p99 of 434 ms. The
worst run accepted 840 lands a second.

## What limits it

- **The blob store.** A local folder accepted the import's objects at about 8,000 a second, and at 3,000 a second on a
  busy machine. That limits the rate that can be sustained, to an estimated 1,600 typical lands a second
  (since measured (`b393457:reports/write-behind.md`)). Above that rate the backlog grows, up to `backlog_bytes_max`. Here the
  blob store's fsyncs also share a disk with the log's.
- **One thread applies all lands.** A typical land takes about 80 µs on a busy machine. The thread has no priority over
  the threads that serve requests. So when cores are short, it spends most of its time waiting for a core.
- **Memory under the highest rates.** A replica reached 4.4 GiB at 6,000 lands a second. We suspect views that were
  built far from their checkpoint while derivation lagged. Those views are now built one at a time, but we have not
  measured the effect.

## The second round

The report (`b393457:reports/trunk.md`) has the figures. We followed the bottleneck with `perf`, at 2,500 to 6,000 small lands
a second:

1. **Derivation** ran on one thread. It limited the rate, and left new lands unreadable for seconds. See
   [decision 25](025-checkpoint-spacing.md).
2. **TLS handshakes** took a fifth of a cache's CPU while writers connected. Our certificates used the curve P-384,
   which was a library's default. They use P-256 now.
3. **Write-behind's fsyncs.** See [decision 42](042-write-behind-to-a-folder.md).
4. **Prefetching.** A cache fetched 33,000 files a second that nobody read. It now prefetches at most 16,384 files a
   second. Its CPU for each land went from 1.4-1.5 ms to 0.9-1.2 ms, in runs that differed in other ways too.
5. **The remaining cost** is spread thin. At 6,000 lands a second the cores were 70 to 80% busy, half of that in the
   kernel, and the disk wrote 600 MB/s. The largest items were the allocation of fresh memory pages, for heaps and for
   the page cache. A follower writes 23 KB for a land with 4.4 KB of contents. The contents are written three times: to
   the log, to the storage engine's journal and to the engine's files. Serving the backlog from the log itself would
   save two of those writes. A disk for each node would end the sharing. We tried neither.

**Wrong guesses.** The first run with 23,000 writers had a p99 of 9 s, and we blamed the disk. In a later run, latency
fell by one second with each second of the run. The cause was the load generator, which made all its handshakes on one
core and so started late.

Small lands were slow beside a file of 1 GiB. First we blamed the upload, and limited the bytes in flight to a blob
store folder. Then we blamed the jobs' disk, and gave the jobs another disk. Then we blamed their cores, and gave them
other cores. The p99 is still 157 ms or more. On a busy machine, the slow seconds were those in which the jobs ran, and
not those of the upload. Lands pass through the caches, which are sending 10 GiB at that time. We would look there next.

At 2,400 lands a second on a small trunk, none of these changes shows in latency, compared with commit 47acb38.

## The third round

The report (`b393457:reports/trunk.md`) has the figures. Unless stated otherwise, the figures below are from single runs on a
machine that was doing other work. The large file has [a page of its own](046-small-lands-beside-a-large-file.md). The
caches' threads, which we meant to look at next, were not the cause.

**The highest rate.** We began by blaming the disk's 600 MB/s. That was wrong, because the same disk accepted 2 GB/s of
large writes. Also, in the first quiet run, on 20,000 files, the unchanged code accepted 8,791 of 9,000 lands a second.
The resource that runs out is cores, and the single apply thread suffers first. Alone, it takes 45 µs for each land (the
example `apply_speed`). With the other nodes running it took 105 µs, and was busy all the time.

| Step | Evidence |
|---|---|
| Write-behind took most of the leader's 7 to 8 cores. It now writes to a folder in batches ([decision 42](042-write-behind-to-a-folder.md)) | Not measured separately here |
| The state's digest hashed each row separately, which BLAKE3 cannot spread over its SIMD lanes. It now hashes a whole command at once, and gives the same value | In alternating runs, a land took 44.9, 54.3 and 45.0 µs before, and 37.2, 48.7 and 35.8 µs after |
| A cache prefetched 16,384 of the 50,000 files that landed each second, and nobody read them. It now stops prefetching when files land at twice that limit | Each cache wrote 68 MB/s before, and nothing after |
| The engine stores values under 1 KiB with their keys, so compaction copied a backlog of compressed source files again and again. The limit is now 256 bytes | 60,000 lands wrote 342 MiB of that table's files before. They wrote 240 MiB after, with twice the backlog |

In alternating runs, the rate went from 7,586-8,616 to 9,847-10,942 lands a second. In a profiled run at 10,900 lands a
second, 9 of the 32 cores were idle. Applying took 70 µs for each land, so the apply thread would be saturated near
14,000 lands a second.

**A follower still writes about 22 KB for each land** at that rate, on 100,000 files. For 60,000 lands on 20,000 files,
it wrote its log, 283 MiB of the engine's journal, 240 MiB of contents, 31 MiB of history and 146 MiB of derived data.
We read how `fjall` can ingest rows without writing them to its journal, which would save a quarter. We left that alone
for two reasons. It bypasses the seals that reveal a lost flush, and the simulation does not cover the engine's files.
We did not try serving the backlog from the log either.

**A million lands.** The median latency stayed level, but the p99 rose from 20 to 34 ms in the one quiet run. We had not
expected that, and did not trace it. Every land in that run adds a file, so the repository grows a hundredfold. Our
guess is larger trees, and compactions on the shared disk. The cause is probably not the work of judging a land. At
4,000 one-file lands a second, applying took 42 to 50 µs for each land, in every 20 s interval up to 820,000 lands. It
took 77 µs in the next interval, as the backlog grew. A replica stayed under 1 GiB. Our first try ran out of space at
500,000 lands, because each cache had given a 4 KiB page to every small object and tree node.

**A cache's memory** with 11,500 writers. Whenever a read fills an HTTP/1 connection's buffer, hyper doubles the buffer,
up to our limit of 64 KiB, and keeps it. Reads now stop one byte short of the initial 8 KiB. After 30,000 lands the two
caches held 1,091 and 1,065 MiB before the change, and 955 and 886 MiB after. A connection that has never landed now
costs 28 KiB instead of 19 KiB, since that buffer is now touched. With `memory_bytes` at 256 MiB, a cache peaked at
730 MiB. Connections took 320 MiB. The rest was the disk tier's buffers and the allocator's slack. jemalloc's background
thread (871 MiB) did not help beyond the noise, even with four arenas (700 MiB).

# 210. `halyard` and `single-use` on separate machines, again

## The question

[Entry 175](175-halyard-on-separate-machines.md) needed twice the planned caches, and its CI machines' CPU was full. Jobs, manifests and prewarming have changed since.
With 33 CI machines for each cache of 4 cores, what are the p99 of `halyard` and `single-use` now, against release 0.1.0, and what limits them?
One host cannot tell, because it has cores for only five CI machines, and loopback never fills. One cache and 33 machines is the smallest slice with that ratio. Losing a cache needs two caches and 66 machines.

## What holds today

- **One cache now serves 33 machines,** where release 0.1.0 times out a fifth of the jobs.
- **The targets of 4 s and 6 s are missed by far.** `halyard` has a p99 of 32 s by default, and 13 s with `--method memory` and peers. `single-use` has 47 s, and 21 s with both.
- `halyard` is limited by the CPU of its busiest or slowest CI machines. `single-use` is limited by [the cache's link](244-a-busy-cache-on-a-real-link.md), even with peers.

## Conditions

33 CI machines with 4 cores and 16 GiB were 40 ms from the replicas, as in entry 175. I did not add another 33, so the lost cache was one of two for 33 machines. The runs took 220 core-hours.
`single-use` had 165 jobs, which is half of one cache's share, because five machines already share each host's cores. New machines of `halyard` ran `prewarm --timeout 9s`.
The versions did not alternate: 0.1.0 ran first, and its cluster was then upgraded. Each run has its own seed. The tunnels and the host took over a third of the cache's cores, and the slowest machine read files two to three times slower than the fastest.

From the second new run on, warm machines kept their node caches, and ran only 12 past jobs. The checker knew nothing of those caches. So its *warm* jobs are a narrower group, and its lacked bytes and origin ratios are useless here.

## `halyard`

Each run had two bursts and about 1,150 jobs. No answer was wrong. "Early" is 0473404e with f8234577, "middle" is 1bd2f1ce, and "final" adds [entry 209](209-lands-through-a-full-cache.md)'s fix.
A star marks a run that lacks one machine's jobs, because that machine was lost during a run of `single-use`, perhaps for lack of memory. Apart from those, only 0.1.0 had failed jobs.

| Code | Method | Peers | Other settings | p50 | p99 | Scaled p99 | The cache's CPU for a job | Lands' p99 |
|---|---|---|---|---|---|---|---|---|
| 0.1.0 | Default | | 241 jobs passed the limit of 90 s | 21 s | None | None | 0.165 s | 260 ms |
| Early | Default | | | 2.6 s | 40 s | 25 s | 0.116 s | 204 ms |
| Early | `memory` | | | 1.8 s | 23 s | 11 s | 0.089 s | 137 ms |
| Early | `memory` | On | | 1.7 s | 26 s | 12 s | 0.069 s | 84 ms |
| Early | `memory` | On | 8 GiB for trees, not 4 GiB | 1.3 s | 17 s | 8.7 s | 0.073 s | 85 ms |
| Middle | `memory` | On | Two caches | 1.5 s | 18 s | 14 s | 0.066 s | 85 ms |
| Middle | `memory` | On | Two caches, one killed in the second burst | 1.4 s | 13 s | 9.6 s | 0.086 s | 115 ms |
| Final* | Default | | | 2.9 s | 49 s | | 0.080 s | 167 ms |
| **Final** | **Default** | | | 3.0 s | **32 s** | 24 s | 0.075 s | 100 ms |
| Final* | `memory` | | | 1.7 s | 24 s | | 0.080 s | 171 ms |
| Final* | `memory` | On | | 1.9 s | 32 s | | 0.070 s | 97 ms |
| **Final** | **`memory`** | **On** | | 1.7 s | **13 s** | 9.9 s | 0.059 s | 76 ms |
| Final | `memory` | On | 8 GiB for trees | 1.4 s | 15 s | 9.2 s | 0.054 s | 67 ms |
| Final | `memory` | On | Packets of 1,500 bytes, set on each machine's route | 2.1 s | 21 s | 18 s | 0.044 s | 224 ms |

The cache's CPU includes prewarming, and leaves out the lands. During the early default run, a second cache was filling from the origin.

## `single-use`

| Code | Method | Peers | p50 | p99 | Scaled p99 | Contents from the cache | Lands' p99 |
|---|---|---|---|---|---|---|---|
| 0.1.0 | Default | | 22 s | 52 s | 31 s | 171 MB | 422 ms |
| Early | Default | | 17 s | 53 s | 31 s | 172 MB | 870 ms |
| Final* | Default | | 21 s | 53 s | | | 446 ms |
| **Final** | **Default** | | 14 s | **47 s** | 25 s | 173 MB | 356 ms |
| Early | `memory` | On | 4.0 s | 21 s | 8.9 s | 35 MB | 139 ms |
| Final* | `memory` | On | 3.4 s | 22 s | | | 138 ms |
| **Final** | **`memory`** | **On** | 2.9 s | **21 s** | 9.5 s | 38 MB | 89 ms |

## What it showed

- **I had expected the new machines to decide the p99.** They did in the early default run, with 60 s against 25 s on the other hosts. In the final runs, the two kinds of host had similar tails.
- **A job costs its machine 3.4 s of CPU, or 2.8 s with `memory`.** A burst brings 1.3 jobs a second to 4 cores, and random placement gives some machines twice as much. Two thirds of that CPU are in the kernel, and about a tenth is decompressing.
- **One machine can decide a run.** In the three starred runs, the worst jobs were on one machine, which lost a third to a half of its time to its host. Equal settings gave 13 s and 32 s, so no run can show an effect of 2 s, such as that of a lost cache. No job failed from that loss.
- **The early tails were jobs that gave up waiting for memory,** and then read an image for up to 30 s. Commit 3ab97de9 ended nearly all of that.
- **Without peers, the cache's CPU is full during each burst,** at 400 to 500 MB/s. Prewarming then brings 0.3 to 0.6 GB in 9 s, however many requests overlap. With peers it brings 0.8 to 1.2 GB.
- **With peers, `single-use` still takes 6 GB from the cache,** which needs about 15 s. A larger swarm would share that among more jobs, so the machines of four caches now use one directory. That gain was not measured.

## On one machine

One run of the final code had five CI machines, `--method memory` and prewarming. Other programs overloaded the host, so trust its bytes more than its times.

| For each job of `halyard` | Target | Measured |
|---|---|---|
| Bytes from the cache | 18 MB | 9.9 MB, beside 17.6 MB of prewarming |
| The cache's CPU, with prewarming and without the lands | 0.09 s | 0.125 s |
| Fetched over lacked bytes | 1.3 | 0.49, or 1.73 with prewarming |
| Reads from the origin for each content | 1.1 | 1.00. Tree nodes added nearly as many reads |
| Lands' p99 | 250 ms | 228 ms |

## What to do next

1. Let the CI system place jobs by load. The benchmark places them at random, and the median machine's worst job took 10 s.
2. Compress neighbours together for the wire after all, if single-use fleets matter. Their bytes are the limit.
3. Repeat one seed several times on steadier machines, with at least four caches.

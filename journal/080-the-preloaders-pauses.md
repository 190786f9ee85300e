# 80. The preloader's pauses, and six other tries at the standard burst

## What holds today

- When no core is idle, background work first pauses for 0.25 ms, and doubles the pause up to 8 ms. It used to pause for 10 ms each time.
- The preloader runs for at most 3 s instead of 1 s, and it stops when the checkout is released.
- The preloader no longer goes folder by folder (9934b7c). That saved at most 6% in [the table below](#six-tries-that-gained-nothing), and a fast path must gain a tenth. The runs of eeb7eae below include it.

The median job reads its files about 15% faster. **The target for the standard burst's p99 is not shown to be met**, because a job's CPU time is unchanged, and [the slowest jobs wait for the CPU](083-what-the-slowest-jobs-wait-for.md).

## The problem

The standard burst's median job took 189 ms, against 176 ms at commit 914f062, and the difference was in reading (`b393457:reports/fleet/1921329/README.md`).

The preloader loads a job's inodes ahead of the job, on an idle core. Before each batch of files it counts the machine's runnable threads. A thread that runs for only a moment was enough to stop it for 10 ms.
A job reads all of its 4,000 files in about 80 ms, so a few such pauses let the job overtake the preloader.

## Shorter pauses

Runs of the same code differ by several percent, so a trial build switched between the variants every 2 s within one run. The benchmark's own replayer played the standard burst on eight machines with 2 cores.
The figures are the median times of reading, in ms. Each is from 126 to 173 jobs that ran alone, or from 48 to 85 jobs that overlapped another job.

| The pause | Alone, in two runs | Overlapping, in two runs |
|---|---|---|
| 10 ms, as before | 94, 95 | 125, 128 |
| 1 ms | 81, 84 | 118, 120 |
| **0.25 ms, doubling up to 8 ms (chosen)** | 84 | 119 |
| 1 ms, and starting before the overlay is attached | 81 | 130 |
| The same, and allowing one more runnable thread | 80 | 122 |

We chose the doubling pause because it wakes a busy machine less often than a pause of 1 ms does.

A profile of a job of 60,000 files showed that the preloader reached its limit of 1 s when it was about half done. So the limit is now 3 s. That limit made no difference in
[one trial with the old pauses](079-pages-that-the-host-took-back.md#tried-a-reserve-of-blank-pages), and we did not measure it apart with the new pauses.

We then ran the old and the new client (`b393457:reports/fleet/eeb7eae/README.md`) twice each on the same eight machines:

| | 594836e | eeb7eae |
|---|---|---|
| The standard burst: p50 of reading | 98, 99 ms | 83, 86 ms |
| p50 of the whole job | 184, 180 ms | 164, 173 ms |
| p99, which is the fifth slowest of 420 jobs | 537, 417 ms | 385, 447 ms |
| CPU time for a job | 261, 259 ms | 251, 269 ms |
| `real-size`: p50 of reading | 1.82, 2.12 s | 1.37, 1.54 s |
| The slowest of 8 jobs | 4.27, 5.51 s | 3.58, 4.23 s |
| CPU time for a job | 4.23, 4.45 s | 4.56, 4.53 s |

The tails come from too few jobs to show a gain. A large job costs about 5% more CPU time, probably because the preloader now visits more of its files.
One run of `unprivileged` had a p50 of 166 ms and a p99 of 450 ms.

## Six tries that gained nothing

A script played the standard burst's jobs on eight machines, with no lands. Two jobs ran alone, then three started within 0.24 s, and so on. The figures are means in ms, from 200 jobs for each row, of which 24 named scattered files.

| | A lone job | One of three | A scattered job among three | CPU time for a job |
|---|---|---|---|---|
| 594836e | 169 | 274 | 474 | 281 |
| Preloading folder by folder (since removed) | 168 | 266 | 446 | 274 |
| The same, and evicting and unmounting only when the whole machine is idle | 163 | 264 | 455 | 273 |
| That, with the unpacking threads at nice 10 | 173 | 272 | 464 | 281 |
| That, with the unpacking threads pinned to cores instead | 165 | 278 | 456 | 279 |
| That, with memory files only for objects of over 24 KiB instead | 163 | 264 | 441 | 273 |
| *A later series of 400 jobs:* preloading folder by folder | 169 | 265 | 445 | 272 |
| The same, with the node cache's whole session at nice 10 | 164 | 258 | 446 | 272 |

The sixth try was [a reserve of blank pages](079-pages-that-the-host-took-back.md).

**Two wrong guesses.** We expected overlapping jobs to suffer most from fresh pages, but avoiding those saved only about 4%.
And a simple queueing model promised a p99 9% lower if reading had priority over fetching. On the machines, the lower priority only moved time from reading to the checkout.

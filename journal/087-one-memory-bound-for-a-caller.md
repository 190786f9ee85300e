# 87. One bound on a caller's memory, and why floods of watches starved other clients

This page extends [admission control](059-admission-control.md) and [the second round of attacks](071-a-second-round-of-attacks.md).

## What holds today

- A caller's memory in all pools together is at most `total_memory_bytes`, 640 MiB by default. Each open request counts as 8 KiB of it.
- Each pool is guaranteed a twentieth of that total, and the pools share the rest in the order of arrival.
- One land that alone needs more than a pool's part may exceed the total, once the caller's other pools are within their guarantees.
- A regional cache buffers at most 64 MiB of downloads from each upstream node, 128 MiB of fetched objects for stalled readers, and 16 feeds of old lands for each caller.
- The HTTP/2 reads of a caller with over 1,024 open requests run inside their connection's task.
- The pools use the standard library's mutex. A watch's first write holds one event, and each later write may hold twice as many.
- The report (`b393457:reports/attacks-second-round.md`) has the figures of every attack, and the costs that are still not charged.

## The problem

One token's shares of the pools added up to 2 GiB. The attack `long-messages` filled three of them and grew a cache by 1,074 MiB, against a limit of 1,024 MiB.
`unread-objects` passed by 7 MiB. Separately, the test with 36,000 watches failed on busy machines, because another client's land got no answer for 8 s.

## The bound

We weighed three designs, and built only the last.

1. **Smaller shares.** Halving the share for watches had already broken a fairness test, and the largest allowed land needs about 700 MiB by our estimate.
2. **One pool for all of a caller's memory.** A token's unread responses would then stop its own lands. CI and its bots often share a token.
3. **A guaranteed part for each pool, and a shared rest.** Network switches divide their buffers in this way. A land can always have 32 MiB.

The total is checked after the pool, so the queue that is fair between callers is unchanged. Only the first waiter of each pool is woken when memory is released.

The largest lands did not fit. A land of 300,000 files with ordinary paths is charged over 500 MiB, and the limits page promises that it can land. Such a land is therefore exempt from the total
while no other pool borrows. A body is not exempt, because a client can keep a body in memory by withholding its end. Only an administrator's body may exceed 240 MiB.

## The bound alone was not enough

These are the MiB by which the worst node grew, in release builds on a busy machine, with one run each. `all-pools` is new. It holds unfinished uploads and lands beside the reads of `long-messages`.

| Step | `long-messages` | `unread-objects` | `all-pools` |
|---|---|---|---|
| Before | 1,074 | 1,017 | |
| The total, and fetched objects handed over 1 MiB at a time | 998 | 977 | 1,124 |
| JSON charged before it is encoded, 16 feeds of old lands instead of 64, and a download window of 64 MiB instead of 1 GiB | 833 | 1,007 | 956 |
| Objects freed as they are framed, and a backlog of 128 MiB instead of 256 MiB | 853 | 687 | 827 |
| The same, in a second run | 744 | 905 | 893 |

We sampled the cache's resident memory beside its charged memory once a second. In `long-messages` it held 832 MiB with 408 MiB charged. Each feed of old lands can fill an HTTP/2 window of
8 MiB that nobody was charged for. A message of 1 MiB also takes up to 16 MiB while it is encoded, on each of 32 threads. We fixed both at once, and did not measure them apart.

**A wrong guess.** We blamed the windows of downloads for `unread-objects`, and a smaller window changed nothing. We kept it, because 1 GiB for each upstream node is no useful bound.
With the allocator told to return memory at once, the cache settled at 679 MiB with 100 MiB charged. That fits 100 stalled readers that each hold an object, its frame and one more object, beside a full backlog.

## Why a flood of watches starved a land

At a load average of 195 the test failed in two of two runs. We then took the stacks of the cache's threads during the flood.

1. **In one sample, 30 of 32 workers were in `sched_yield`,** waiting for a pool's mutex. `parking_lot` yields several times before it sleeps, and on a busy machine each yield costs a time slice.
2. **The profile was mostly JSON.** A watch that was polled late encoded up to 256 events for a client that would never read them.
3. **With both fixed, the test still failed.** Most workers now waited for the lock that the streams of one HTTP/2 connection share. The throttle on polls could not prevent that, because the HTTP library takes the lock outside our handler.

So a busy caller's streams now run in their connection's task. The flood then has 18 tasks instead of 36,000, and that lock is never contended. To repeat the failure at will, we ran the test on 8 cores beside 64 spinning processes, with 32 workers.

| Debug build | Failed runs | The cache's peak |
|---|---|---|
| Before | 3 of 9 | 380 to 560 MiB |
| The first two fixes | 1 of 4 | 276 to 294 MiB |
| All three | 0 of 9 | 214 to 234 MiB |

These samples are small. The price is that the flood itself is served more slowly: the test took 27 to 44 s instead of 26 to 33 s.
We could not make the flood of reads fail in 13 runs of the old code. It passes through the same two locks, but that it had the same cause is a guess.

## Silent connections

One full run of the attacks failed `idle-connections`: one of 13 new connections was closed before its request. A node closes its oldest connection without a token once that is 500 ms old, and a handshake on a busy machine can take longer.
The node now prefers a connection that has sent nothing. It searches only the older half, so that attackers who send one byte can at most halve the rate of new connections. Such attackers can still displace a slow client.

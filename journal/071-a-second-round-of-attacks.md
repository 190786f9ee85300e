# 71. A second round of attacks: charging for what a read returns

This page extends [admission control](059-admission-control.md). The report (`b393457:reports/attacks-second-round.md`) has every attack and its figures.

## What holds today

- A manifest's page is charged as it grows, and ends early when its caller has no memory left.
- The request that builds or fetches a view pays for it while it holds it.
- Batches of a feed, pages of a log, blames and conflicts are limited or charged by their bytes.
- Tokens that an admin token with paths has created share that token's allowance.
- A regional cache buffers at most 128 MiB of fetched objects for all its callers together, beyond one batch each.
- The allocator has 16 arenas and returns freed memory after 1 s. What that costs in speed is not settled.
- `long-messages` missed the limit of 1,024 MiB until [a caller's memory got one bound over all pools](087-one-memory-bound-for-a-caller.md).

## The problem

The first round charged what a request brings. Most of the new attacks land something unusual but valid, such as long paths or long messages, and then
read it. A response was charged only once it existed, and limits such as 250,000 files or 256 lands counted items whose size a writer chooses.
Ten of fourteen attacks worked.

## The decisions

**A manifest ends early instead of reserving its worst case.** A full page can take 128 MiB, so reserving that would let a CI fleet's token build only
four manifests at once. Clients already accept pages of any length. The walk therefore takes memory in steps of 1 MiB and stops when a step is refused.

**Only the builder of a view pays.** A thousand jobs share the view of the head. Charging each of them would refuse an ordinary burst for memory that exists once.

**The backlog of fetched objects is bounded for the whole cache, and is not charged.** Jobs in a burst wait for the same objects, so a charge for each would count them
many times. We first dropped a caller's backlog after it had stalled for 500 ms. The attack still passed 1,536 MiB. The cache also had 542 threads, which we took
to be reads of its disk. Now there is one bound on the backlog and one on those reads. We did not measure the two apart.

**Created tokens share their creator's allowance.** This applies only to an admin token with paths, whose tokens already record their issuer.
A team that needs more asks a full administrator for its tokens.

## The allocator

With the new charges in place, two attacks still missed. A leader had grown to 900 MiB merely by landing 400 MB of paths, before any read. By default jemalloc has four arenas
for each core, and each keeps freed pages for 10 s. These are the MiB by which the worst node grew, with one binary and one run each:

| Options | `long-manifests` | `long-messages` | `tiny-objects` |
|---|---|---|---|
| Defaults, which give 128 arenas here | 1,344 | over 1,536 | 992 |
| Freed pages are returned after 1 s | 1,143 | 1,353 | 939 |
| The same, with 16 arenas, and buffers from 2 MiB returned at once | 689 | 988 | 775 |

We chose the last row. Two pairs of `ceiling` runs at 1,500 lands a second compared it with the defaults, at a load average of 60 to 90. In the first pair a land cost the
replicas 2.01 ms of CPU against 1.81 ms, and the caches 1.21 ms against 1.19 ms. In the second pair both clusters fell behind, and accepted 533 and 786 lands a second.
Both pairs favour the defaults, and both are too noisy to give a figure. The comparison must be repeated on a quiet machine. The variable
`_RJEM_MALLOC_CONF=narenas:128,dirty_decay_ms:10000,oversize_threshold:8388608` restores the defaults for 32 cores without a new build.

**A wrong guess.** We first tuned mimalloc and then glibc through their variables, and nothing changed. The servers use neither.

## Two attempts at the last miss

Charging a long message before it is encoded as JSON gave 1,072 and 1,076 MiB, so we dropped it. Halving `watch_memory_bytes` gave 731 and 859 MiB.
But the fairness test with 36,000 watches then failed in four of four runs. It counted more admitted watches than a token may have open, probably because
ordinary watches were cut off for lack of memory and others took their places. We kept 256 MiB. A limit on one caller's memory over all pools together would
address the cause, and has not been built.

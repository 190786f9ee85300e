# 73. Overload: a short queue of lands, and why the rate still misses its target

## What holds today

- While a caller overloads a node, the node lowers that caller's limit on open lands, so that they wait for about 500 ms. The excess is refused on arrival.
- A regional cache stops prefetching only the lands of a caller that overloads it.
- [A later decision](074-busy-is-not-overloaded.md) changed what counts as overload, and moved the whole queue to the leader. It has the current figures.
- The design below met the 5 s for an answer in all four runs, and the 80% in none (`b393457:reports/against-914f062.md`).

## The problem

After [the flood signal was removed](059-admission-control.md#the-price-of-removing-the-flood-signal), `trunkline-faults overload` missed both its rate and its 5 s for an answer.
A fixed limit of 2,048 open lands is a queue of several seconds on a slow cluster.

## The decision

A land that waited over 100 ms knows how many lands were ahead of it. That gives the length of a queue that drains in the target time. The node uses that length as the
caller's limit for one second. We did not build a last-in, first-out queue, because its oldest lands would be refused only after their bodies had been read and held.

## What we tried

Each row is one run of the standard length. The first two ran on a machine with a load average over 60, and the others on quiet machines.

| | Best rate | Four tokens | One token | Slowest answer |
|---|---|---|---|---|
| 594836e | 1,960 | 93% | 74% | 6.76 s |
| The short queue, one batch of proposals at a time, and small lands checked on the async thread | 3,696 | 78% | 58% | 6.00 s |
| The same, with fewer wake-ups | 4,252 | 61% | 61% | 6.05 s |
| **Lands checked on a blocking thread, and two batches (kept)** | 3,857 | 94% | 77% | 3.62 s |
| The same, but caches do not queue lands, and background work yields only after a refusal or a wait of 500 ms | 3,801 | 87% | 76% | 3.71 s |
| The row above, and trees are derived only every 16,384 changes while over 1,000 lands arrive each second | 3,764 | 90% | 76% | 3.32 s |
| The kept design again, at f48fe66 | 4,059 | 74% | 79% | 3.71 s |
| Again | 4,585 | 64% | 70% | 4.58 s |
| Again | 4,374 | 69% | 52% | 4.10 s |

With lands checked on the async thread, the leader kept copying contents to the blob store during the flood. The queue had apparently moved in front of its admission control.
Deriving fewer trees cut a follower's share of the CPU from about 5% to 3%, but did not raise the rate.

## Why the rate is missed

From the profiles we estimate that a refusal costs a cache 16 µs, mostly in HTTP/2, TLS and the kernel. At ten times 4,000 lands a second, refusals then take a fifth of the three cores.
The trunk also grows during the test. So the cluster keeps 80% only if a land is clearly cheaper in a flood than at the best rate.

Commit 914f062 achieved that by postponing work on all five nodes, and only in a flood. The leader cannot do that from its own queue, which looks the same under 3,072 waiting writers as under
a flood. It postpones work in both cases, which raises the best rate too. Only the caches see the flood, and their refusals slow the replicas only because this test makes them share cores.

We see three ways to meet the target, and have built none of them:

1. A cache marks the lands that it forwards while it refuses others. That is a signal between tiers again.
2. A cache sends lands to the leader in batches while it is overloaded. We estimate that this saves 90 µs a land, which may not be enough.
3. A cache refuses below the HTTP/2 library. That needs our own handling of HTTP/2 frames.

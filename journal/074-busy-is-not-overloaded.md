# 74. A busy node is not overloaded, and small lands are checked in batches

## What holds today

- A caller *overloads* a node for 2 s after one of its lands was refused, or waited over 1 s. Only then does background work yield, and only then is the caller's queue shortened.
- A regional cache does not queue lands. It forwards each land that it admits, so the leader sees the excess and learns of a flood from its own refusals. No signal about load passes between nodes.
- A replica checks up to 32 small lands of one caller for each hand-over to a blocking thread. A land that arrives alone does not wait.
- Drafts still give way as soon as lands wait 100 ms.
- With 256 and 1,024 waiting writers, the land rate is level with 914f062 again. A land costs the replicas 13% less CPU (`b393457:reports/against-914f062.md`).
- **The overload target is met only in some runs.** The final commit kept 75 to 94% of its best rate, and passed one run of three. Every answer came within 5 s, the slowest after 4.54 s.
- **One figure got worse.** While one token floods, another token's median land takes 640 to 830 ms. It took 80 to 150 ms before this change, and takes about 250 ms at 914f062.

## The problem

Two losses against 914f062 were open. Under ten times its best load the cluster [kept 52 to 79%](073-a-short-queue-of-lands.md) of its best rate, where 80% is due.
And 256 writers that wait for their answers [landed 32% fewer changes](072-batching-proposals-and-fewer-wake-ups.md).

Refusals take about a fifth of the three shared cores, so the target needs work that can be put off in a flood. But all background work already yielded once lands waited 100 ms.
That happens under 3,072 writers that are never refused. The best rate was thus reached by postponing work, and nothing was left to postpone in a flood.
The rule was also wrong for users, because a cache that was merely busy stopped prefetching for CI.

## The decisions

**Overload means a refusal.** A wait counts only beyond 1 s, which is half of `queue_wait_ms`. The shortened queue now also needs overload. Otherwise a wait of just over 500 ms would
lower the limit, the lower limit would cause refusals, and well-behaved writers would count as a flood.

**Lands queue only at the leader.** With one flooding token, two caches ran 1,024 lands each, and the leader admits exactly 2,048. So the leader's fixed limit was never reached.
A cache now runs all 2,048 lands that it admits. The price is that some lands are forwarded only to be refused: 28,183 and 25,114 in the first two full runs below, against over a million refusals at the caches.
A leader behind a single cache still sees no excess from one token, and goes on with its background work.

**Overload lasts 2 s.** A cache holds back for 1 s after the leader refuses a land, so the leader's refusals can come in bursts 1 s apart. Each gap would let write-behind start up to
three groups of 2,048 objects. We reasoned this from the code, and did not measure it alone.

**Checks share a hand-over.** A small land joins its caller's queue, and the first land starts a task that yields once before it takes the queue. So a batch holds the lands that were read from a connection together.
We did not build one long-lived worker for all callers, because one caller's slow disk read would then delay everyone. The checks are the same as before, so a retry still finds its change id without a majority.

**The end of an interval is found by binary search.** Each of the three derivers read every land once to find the end of an interval, and again to derive it. The first pass now reads about 9 of 256 lands. We did not time this alone.

## What we measured

Unless a row says otherwise, it is from one quiet machine, before the binary search. A short run is only the first phase of `trunkline-faults overload`, with 256 writers. Each figure is one run.

| Short runs | Lands a second | Share of the cores in the kernel's scheduler |
|---|---|---|
| 914f062 | 3,955 and 3,283 | 11% and 10% |
| **Checks in batches (kept)** | 4,057 and 3,591 | 8% and 7% |
| One hand-over for each land | 3,671 | 11% |
| One batch of proposals at a time | 3,673 | 8% |
| The same, collecting for up to 25 ms | 3,855 | 7% |
| Write-behind collects for up to 250 ms | 4,468 | 7% |
| Prefetching collects for 20 ms | 4,013 | 7% |
| Both of these two | 3,046 | 7% |
| jemalloc keeps freed memory for 10 s | 3,698 | 8% |

Two runs of one build differ by up to a fifth, so the rates rank none of the variants. The scheduler's share is steadier, and shows what batching the checks saves.
Even without batched checks the rate was within the range of 914f062. So these runs do not explain the earlier loss of 32%.

| Full runs | 256, 1,024 and 3,072 writers | Four tokens | One token | Slowest answer |
|---|---|---|---|---|
| **The kept design** | 3,479, 4,130, 4,034 | 83% | 83% | 4.10 s |
| Write-behind collects for up to 250 ms. The host withheld 6 s from the cores | 3,245, 3,451, 3,196 | 89% | 104% | **5.68 s** |
| The final commit, on another machine | 4,262, 4,648, 4,900 | **75%** | 83% | 4.10 s |
| Again | 3,468, 4,101, 4,796 | **76%** | **79.8%** | 4.33 s |
| Again | 3,405, 3,747, 3,701 | 94% | 83% | 4.54 s |

Four more full runs were made on a machine with a load average of 50 to 200, for their profiles. Two were of older commits, and both failed. In the other two, this design kept 82% and 54%, and then 67% and 72% with
a late refusal counted as 32 requests instead of 8. The second of those had answers after 6.42 s. The higher count cut the leader's refusals only by a fifth.

This is where the three cores went in the first full run, in percent:

| | Caches | Leader | Followers | Compaction on all replicas |
|---|---|---|---|---|
| 1,024 writers, the best rate | 37 | 39 | 20 | 2 |
| Four tokens flood | 45 | 27 | 22 | 6 |
| One token floods | 41 | 26 | 23 | 9 |

The flood from one token comes last, on the largest trunk. Compaction and the derivation of trees grow with the trunk, which probably made that flood the worse one before. In the final runs neither flood is consistently worse.
The floods land about 250 MB before compression, so write-behind does not reach the 512 MiB up to which it may wait.

## Why the target is still missed in some runs

With four tokens, the flood's rate was steady, at 3,540 to 3,668 lands a second in the final runs. The best rate was not. Both failing runs reached 4,800 or more with 3,072 writers,
which is 13% above 914f062 and also makes the flood larger. In the two profiled runs on the quiet machine, the disk's writes fell by a third to a half in that phase.
So write-behind falls behind under 3,072 writers, and the best rate still includes some postponed work. We did not establish whether it yields there or is only short of CPU.

The followers are the other cause. They take over a fifth of the cores in a flood, about half of it for derivation and flushing. At 914f062 the leader told them of the flood, and they derived almost nothing.
A follower refuses no lands, so it has no local sign of a flood. Passing reliably seems to need either cheaper derivation on a large trunk, or a rule by which followers derive less at high land rates.

We did not trace why the modest token's lands became slower. The likeliest cause is that they share a cache's connection to the leader with twice as many of the flood's lands.

## A later attempt

We profiled the test again at 978f3a5, on a busy machine. That found [a backlog that never drained](bugs/flooded-connection-stays-behind.md) and [a cache that dropped new tree nodes](bugs/full-tree-cache-drops-new-nodes.md).
With both fixed, one run of three (`b393457:reports/against-a0f6f1e.md`) on a quiet machine met every target. At a later commit, none of three (`b393457:reports/against-a0f6f1e.md`) did.

A refusal costs about 13 µs, nearly all in HTTP/2, TLS and the kernel, and a land about 625 µs. At ten times a best rate of 4,800 lands a second, refusals alone take a fifth of the cores.
Compaction takes another 6%, and derivation 10%. By our estimate, deriving trees only every 16,384 changes in a flood would gain 6%, which is too little. Not deriving path history would let one token's flood stop everybody's `log`. We built neither.

## What we did not keep

- **`lto = "thin"` with `codegen-units = 1`.** That build had not finished after 250 s on 32 cores, while two ordinary builds beside it took 153 s and 166 s. We stopped it, so its speed is unknown.
- **Deriving fewer trees in a flood.** Only the leader knows of the flood, and its trees take about 3% of the cores. Every reader would pay with slower views. Not built.
- **Forwarding lands in batches.** It needs a new call between versions. It would also raise the best rate, and with it the flood that the test offers. Not built.

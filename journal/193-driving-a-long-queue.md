# Driving a long queue

The leader looks at an entry only when something concerns it, takes the entries at the front first, and sweeps the others at five per second.
[Performance](../docs/reference/performance.md#the-merge-queue) has the present figures. All runs were on one 32-core machine that other work kept busy, with the clusters' data in memory.

## The day of 40,000 changes

The workload's parameters were fixed before the first run. Its dependency graph is synthetic, so the runs for each change are not comparable with the 1.48 of [the paper design](192-the-merge-queue.md).

| Code | Run | Result |
|---|---|---|
| 0f15953d | 8,000 changes, 200 times real time, seed 1 | 7,969 landed, p99 40.1 minutes, 1.578 runs for each |
| 0f15953d | 40,000, 200 times, seed 2 | Fell behind, and was ended by a timeout with 5,026 landed and 12,945 entries |
| 033e7f06 | 40,000, 150 times, seed 2, at a load average of 250 | Kept up for 17,000 lands, and later had a new leader and 13,054 entries. It drained 3,000 in about 20 s once the load fell, and was stopped |
| 183d70f6 | 40,000, 125 times, seed 2 | 39,811 landed, p99 41.7 minutes, 1.615 runs for each |

**The target of 1.6 runs is missed by 1%.** Of the 64,591 runs, 40,000 were first runs, about 400 repeated a flaky first run, and 24,192 were on candidates. The 326 ejections cause a part of those, so repeating a failed run before it ejects is the first thing to try.

The leader needs about 17 ms of CPU for each change, beyond what a follower needs. That is 1% of a core in real time, and a whole core at 125 times. The profile is flat, with a quarter in switching threads.
In the second failed run, the kernel's fair share for the leader was about one core. The first failure also showed a flaw: a leader that is behind has longer chains, each look costs more, and the lands that would shorten the chains wait their turn.
Three changes were made together, so their single gains are unknown. The front comes first, looks run in tasks of their own, and an entry that the index alone shows to be still waiting is parked again without a look.

## 50,000 entries

They were spread over 1,000 folders, and each had a candidate. A leader was killed, a result was reported at once, and the time ran until that entry had landed.

| Code | New leader | p99 of other lands, without and with the entries |
|---|---|---|
| 033e7f06, on cores shared with other work | 5.0, 4.3 and 3.3 s | 38 to 52 ms, and 485 to 762 ms |
| 183d70f6, on 4 quieter cores, against an empty cluster | 1.1, 1.1 and 1.0 s | 7.0, 5.6, 8.9, 7.0 and 6.7 ms, and 9.3, 9.1, 8.8, 7.4 and 7.6 ms |
| The same at a busier time, against a cluster with the same policies and one draft | | 21.6, 17.0, 14.0, 24.3 and 10.6 ms, and 22.7, 14.1, 17.0, 20.2 and 10.2 ms |

It was a wrong guess that a new leader could cheaply go back over the last 256 lands. On a quiet trunk those included a land that had touched every folder, so the leader looked at all entries, at 5 ms each. The sweep did the same at 160 entries per second.
A new leader now reads only the lands of the last 20 s. The cores differ between the rows, so the table overstates that gain, but the leader's CPU fell from 85% of a core to about 15%.

The medians rise by a quarter against the empty cluster, and not at all against the fairer control. The noise is larger than the target of a tenth, so this needs a quiet machine. 50,000 entries in one folder, and the time to check out a candidate, were not measured.

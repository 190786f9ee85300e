# A slow machine is treated like a dead one

**What holds today.** A node that is starved says so in every response. A node that is late while another is prompt is *overtaken*. In both cases every caller ranks it as slow for 2 s.
A starved leader hands over. All of the choosing is in the crate `client` (`hedging.rs`), and the regional cache has lost its own loop over the replicas.

## The problem

With one follower whose syncs took 2 s, a checkout's p99 was 7 to 10 s, against 0.03 s with that follower dead. A cache asked one follower for new contents and waited up to 30 s.
The follower passed every probe. A process that runs for 10 ms in every 300 ms also passes probes, and delays each step of each request by up to 290 ms.

The floor is the time to notice. A killed process refuses connections at once, so nothing can match it exactly.

## The design

**Slow is not the same as busy.** Moving work away from a busy node repeats that work, and bypassing a busy owner reads the origin twice. So each signal is one that load does not raise.

| Signal | Who uses it | Why load does not raise it |
|---|---|---|
| A sleeping thread wakes over 120 ms late, twice in quick succession | Everybody, through the header `trunkline-starved`. Only this signal moves the lead, or takes an owner's keys | The scheduler wakes a sleeper on time in a busy process. A container's quota stalls for under 100 ms |
| A node has sent nothing for 50 ms and is late with a probe, while another answers one promptly | Commands, node caches and gateways | A busy node sends something, and in a busy cluster the other node is late too. Only one node at a time can lose such a race |
| A read of a replica's own disk takes 25 ms more than three times the usual | Regional caches, which then ask the next replica too | The usual time rises with the load, and at most one read in twenty is hedged |

While all is well, a request that ends within 25 ms costs one timer. A longer one may cost a probe, which all waiting requests share.
A starved cache stops prefetching, and its standby takes its keys, so the region still reads each new content about once. Replicas are also ordered by round trip, so a cache asks one of its own region first.
Calls that change drafts or tokens are not hedged, because a late duplicate could undo the caller's next call.

The circuit breaker of the blob store now waits twice as long as the last read took, between 3 and 10 s. A store that takes 4 s is then used, after the first reads have failed.

## Options that lost

| Option | Why not |
|---|---|
| Hedge every request after a percentile of its latency | A request to a cache takes 1 ms or 1 s, depending on whether it must read the blob store. Asking a second cache helps with neither |
| Also ask the blob store after 20 ms | New contents are not there yet, and old ones would be read twice |
| A follower refuses reads while a sync is old | It covers only the log's disk, and only upgraded replicas. The hedge covers any cause |
| Fail `/healthz` when starved | An orchestrator would restart the node, and a load balancer would drop all nodes if all were starved |
| Hedge lands from a cache to a follower on lateness | The follower passes them to the same leader, so an overloaded leader would get each twice. They move only once the leader says that it is starved |

None of these was built.

## Measurements

The p99 in ms, with three replicas and two caches on six shared cores, under 80 lands and 12 checkouts a second. Each fault lasted 12 s, and its onset counts.

The machine's load average was 70 to 180, so the runs differ much. There was time for one run before the change, and three after it. In the first of those three, relayed lands did not yet move past a starved leader.

| Fault | `land` before | After | Checkout before | After |
|---|---|---|---|---|
| None | 60 | 122, 85, 64 | 70 | 126, 106, 138 |
| A follower's syncs take 2 s | 7,396 | 126, 84, 75 | 7,157 | 99, 61, 43 |
| A follower is starved | 307 | 118, 43, 56 | 208 | 69, 28, 34 |
| A follower is killed | 34 | 83, 54, 59 | 34 | 59, 46, 49 |
| The leader is starved | 902 | 1,238, 377, 342 | 303 | 157, 53, 33 |
| The leader is killed | 525 | 424, 181, 96 | 37 | 74, 85, 29 |
| A cache is starved | 1,214 | 1,516, 917, 442 | 661 | 1,248, 978, 490 |
| A cache is stopped for good | Not run | 684 | Not run | 438 |
| A cache is killed | 30 | 90, 89, 31 | 36 | 59, 56, 31 |

The aim was twice the p99 with the node dead, plus 100 ms. The follower meets it. The leader meets it for lands over HTTP in the last two runs, with 258 and 254 ms against 338 and 342 ms, and misses it in one of them for the command `land`, of which there were only 96.
The cache misses it against a killed cache, and meets it against a silent one. Its median checkout fell from 196 ms to between 19 and 38 ms.

The region read 2.98 contents from the origin for each land with all nodes well, and 2.91 with a cache starved. Before the change it read 3.01 and 2.82. While all was well on that busy machine, the caches answered 358 probes
in 18 s instead of 46, which is about one more for each command.

My first hedged read dropped the losing replica for good. If the winner then stalled, nobody was left to ask. A test found that only on a busy machine.

## What is left

- The first 0.6 s of starvation are slow for everybody, since that is how long two stalls take. In a phase of 12 s that is the p99.
- A program that uses the HTTP API and picks a cache at random stays slow on half of its requests, unless it heeds the header.
- The fault suite starves nodes, but has no slow disk. A stuck replica is tested in `failover.rs` of the crate `http`.
- A blob store whose reads alone are slow delays new contents that the replicas still retain. A cache could ask for retained copies while its store is slow.

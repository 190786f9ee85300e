# Fallback regions, preferred leaders, and the plan for a second blob store

**What holds today.** A client names caches of other regions as `fallback=URL`, and uses them only while all its other nodes have failed.
Gateways get the other regions as fallbacks. The lead returns to a replica with `preferred_leader = true`. [The second blob store](181-a-second-blob-store.md) was built differently from the plan below.

## The problem

In a test with five replicas over three regions, a client that listed only the lost region never failed over. One that listed two regions did, but its `land` took 352 ms
instead of 117 ms while all was well, because a client picks any of its URLs. With the leader in the far region, a land from the near regions took 170 ms instead of 46 and 93 ms, and nothing moved the leader back.

## Fallbacks

| Option | Verdict |
|---|---|
| Rank all URLs by round trip | A short-lived command must dial every region to learn the distances, which is a cost while all is well. Not built |
| A second setting, `fallback_url` | The list of URLs passes through flags, the settings file, the node cache's socket, the proxy for containers and the gateway's file. Each would need a second field. Not built |
| Learn the other regions from a cache's status | A command that starts during the outage has nobody to ask. Not built |
| **A mark on the URL** | Chosen. Only the crate `client` and the survey of nodes know of it |

A fallback gets no connection and no probe while a usual node is good or merely slow. Three rules protect the surviving regions. Overload is never a reason to leave a region.
Each client waits a random 250 to 750 ms after a node's failure, which hides quick restarts and spreads the arrivals. Fallbacks add no immediate retries, because the backoff counts only the usual nodes.

A feed that has moved to a fallback stays there until it breaks. Everything else returns with the first probe that succeeds.

## The leader

The leader that is not preferred asks the voters once a second how fit they are. It hands over to a preferred one that has been ready, not starved and caught up in every round for 10 s.
This is the mechanism by which [a starved leader](153-slow-machines.md) hands over. Replicas have no region, so a flag on the replica is simpler than a name of a region.

The hand-over is the one that a stopping leader has always made, and the guard judges the heir's campaign as it judges any other. In the simulation, the fault `HandOver` now also starves the leader
or prefers a replica, with no new random draw. A replica of 0.1.0 refuses the question, and so is never chosen.

## The timers

I expected that the election timeout of 400 ms would have to grow with the distance. It does not have to. The simulation cut the power of the leader and one more of five replicas:

| Longest round trip | Needless elections | Pause in acknowledgements, two seeds |
|---|---|---|
| 80 ms | 0 | 0.72 and 0.90 s |
| 160 ms | 0 | 1.81 and 1.06 s |
| 240 ms | 0 | 1.32 and 2.37 s |

The simulated delay of each packet is random up to its limit, so the mean round trip is half of the longest. Pings do not wait for each other, and the pause between campaigns already grows with each attempt.
So the timers stay, and a test holds them to 3 s.

## The design that I would choose for a second blob store

Nothing of this is built.

**Two stores of equal rank, behind `BlobStore`.** The description lists two stores, each with a region. A node reads the nearer one, and asks the other if that one fails, is late or lacks the key.
Contents are immutable and verified, so any hit is right. A key is absent only if both stores say so; while one is down, the answer is a retryable error.

**One mark of progress for each store, in the log.** Write-behind runs once for each store, and each has its own `StoredThrough`. A land is in two regions from its acknowledgement on, because a majority of 2+2+1 replicas spans two regions.
The replicas drop a content when both marks have passed it and it was read back. Adding a store is then no special case: its mark starts at zero, and a filler walks the changesets and copies from the other store. The same filler serves a region that returns.

**Days without a region.** The replicas cannot hold days of contents for a store that is down. When the backlog reaches its limit, lands should stop as they do today, until an operator says that one copy is acceptable.
That command is a log entry that freezes the lost store's mark. The contents then need only the other mark, and the filler resumes from the frozen one. An automatic switch would give up the second copy silently.

**Drafts, revocations and the guard's records** do not go through the log, so each write goes to every store that is not frozen, and fails unless all take it. Readers of revocations take the union.
The hard part is the guard. A starting replica must find the newest record, and cannot learn from its own old disk that a store is frozen. So the freeze is written to the surviving store first, and a replica that starts needs both stores,
or one that says that the other is frozen. That holds only if an operator never freezes each store from the other's side, so the command must need a leader. This part needs the simulation before anything else is written.

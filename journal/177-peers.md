# 177. Node caches that fetch from each other

## What holds today

With `peer_address`, a node cache asks other node caches before the regional caches. It is off by default, because it opens a port. The code is in [`peers`](../crates/client/peers/src/lib.rs) and [`peer_directory.rs`](../crates/server/regional-cache/src/peer_directory.rs).

The machines of four caches now [share one directory](210-halyard-after-the-redesign.md#what-it-showed). [Tickets](bugs/peers-served-a-revoked-token.md) have replaced the secrets below, and a peer that sends only heartbeats is remembered.

## The problem

A new machine fetches 170 MB for its first job, and a regional cache's link has 18 MB for each job of a burst.

## The design

| Question | Choice | What lost, by argument |
|---|---|---|
| Who knows the holders? | The cache that the machine usually asks. Each cache thus has its own swarm | One directory for a region would need an owner and a failover |
| How does it learn them? | Asking for peers also offers the download | Announcing after the download leaves the first seconds of a burst without any peer |
| What does it store? | One id in 32, chosen by the id, with eight holders | Folders are not known where objects are fetched |
| Can machines wait for each other in a circle? | No. A peer waits only for the one download that the cache named, which was offered earlier | Waiting for all of a peer's fetches of the same ids can deadlock |
| Who may read? | Whoever shows a secret that lasts 60 s, which the cache gives only to tokens of the same name | Sending the token would hand it to every peer |
| Certificates | Each node cache signs its own, and the cache passes it on | The cluster's authority would have to sign for every CI machine |

A peer's bytes are hashed like any others. What fails is fetched again from the regional caches, so a lie costs one more download.

## `single-use`

660 jobs in 10 s ran on 66 hosts with four caches, under the conditions of [entry 175](175-halyard-on-separate-machines.md). Each row is one run. Node caches with peers lived on for 15 s after their job, or 8 s in the last row.

| | p50 | p99 | Contents from the caches, for each job | Lands' p99 |
|---|---|---|---|---|
| No peers | 33 s | 72 s | 171 MB | 1,349 ms |
| Peers, chosen by their load | 26 s | 61 s | 28 MB | 85 ms |
| **Peers, chosen by when they are ready** | **7.0 s** | **39 s** | 38 MB | 187 ms |

The first two runs each lost one host, probably for lack of memory, and their figures are those of the other 650 jobs. No answer was wrong.
The target of 6 s is missed. Ten machines share a host's 4 cores here, and each job takes 9 s of CPU, so a host needs at least 22 s.

## What failed

- **Short timeouts.** At first a download gave the directory 1 s and a peer 4 s. With two overloaded caches, downloads gave up on their peers and added to the load: a third of the recorded jobs timed out. A waiting peer now sends heartbeats, and only silence ends the wait early.
- **Choosing the least busy peer.** That is the newest one, which is itself still waiting. The burst formed long chains, while the caches and the machines were three quarters idle.
- **Jobs could wait for a peer's prewarming,** which pauses during a burst. I found that by reading. Nobody waits for such an offer now.

## What is left

- Plain checkouts and mounts use no peers.
- A peer that lies is not remembered, and one that sends only heartbeats costs each download 20 s.
- Anybody who reaches the port can fill its 256 connections. Callers then use other sources.
- A restarted regional cache knows only the downloads since its start.

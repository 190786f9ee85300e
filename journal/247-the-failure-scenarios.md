# Ten failure scenarios, and every run of them

A study of release 0.1.0 left ten scripts, which are not in this repository. Each breaks a real cluster under 80 lands a second, and then compares every acknowledgement and checkout with the trunk.
No run that reached that comparison found a wrong answer.

## The runs

All runs have the changes of f8f7bf5b, unless the table says "before". The busy machine had 32 cores and a load average of 50 to 640.
The other machine ran nothing else, but its twelve runs of (b) overlapped on eleven cores, and those that ended last passed. Only their last lines were kept, so the causes of its failures are not known.

The simulation passed the 20,000 seeds from 9100000 with `--regions`, in a release build with those changes.

| Scenario | On the busy machine | On a quiet machine |
|---|---|---|
| (a) The leader's region is lost, with the only blob store | Passed once. Twice the script could not move the leader, and ended before the fault | |
| (a) The same with two stores | Passed three times, with pauses of 1.00, 1.16 and 1.38 s | |
| (b) A starved cache | Before: passed one of four. Now: one of six | Passed one of three. Checkouts had a p99 of 0.22 to 0.58 s |
| (b) A slow follower | Passed two of three | Passed one of three. Checkouts had a p99 of 0.5 to 0.6 s |
| (b) A slow or starved leader | Before: passed once in one. Now: two of three | Passed one of three. Lands had a p99 of 1.1, 1.7 and 0.5 s |
| (b) A slow blob store | Before: passed once in one | Passed three of three |
| (c) All replicas lose power while the store is down | Failed once in one. The rolling restart before it paused lands for 0.17 s | |
| (d) A far region is cut off for 90 s | Failed once in one, after 56 s | |
| (d) The same with offline tokens | Passed three times | |
| (e) A restart and a crash beside a dead replica | Failed once in one | |
| (f) 16,000 writers reconnect | Failed twice in two. 3,568 had not landed after 60 s, and in the second run the last took 49 s | Passed one of three. All writers landed in each, half of them within 20 to 24 s |
| (h) A rolling restart in a burst | Failed once in one. The script could not keep up with its own jobs, and lands had a p99 of 2.8 s | Passed three of three |
| `trunkline-faults failover` | Passed once in one, with a pause of 748 ms | Passed three of three, with 490, 492 and 496 ms |
| `trunkline-faults overload` | Not run | Not run. [The last runs](212-overload-once-more.md) are older |
| `trunkline-faults lost-region` | Passed once in one, with a pause of 504 ms | |

In (a), one Python process carries all packets between the regions. In one run that ended early, the news of an election took 1.7 s to cross a link of 20 ms. In the first run with two stores, most lands failed during the warm-up, which the script does not judge.

**(a) no longer shows that the second store works.** It passes with one store too, because the replicas keep contents for ten minutes. `lost-region` does show it. Both stores are Garage there, and it waits until the replicas have dropped single copies.
It then reads every changeset and content back through empty caches, while the first region is still cut off.

## The variants

The variant of (a) adds a second store in the second region, lets that region's caches fill from it, and prefers the first region's replicas as leaders. The variant of (d) gives offline tokens to the far region's readers.
Somebody who had not written them compared them with the originals. That of (d) changes nothing else. That of (a) also left out the phase with the leader in the far region, and so two restarts. The runs above have that phase again.

## Those that cannot pass

(c) and the crash in (e) ask a replica to trust a disk that [may be an older copy](182-restarting-beside-dead-replicas.md#what-cannot-be-ended-safely). (d) with ordinary tokens asks a cache to serve tokens that [may have been revoked](222-offline-tokens.md).

## A starved cache

[One bug](bugs/read-starved-cache-became-an-owner-again.md) kept sending a healthy cache's fetches to the starved one. The two versions ran alternately on four cores, but the machine's load changed too much to show a gain.
The cache ran for 10 ms in every 300 ms, and the table gives the p99 in ms.

| | Before | After |
|---|---|---|
| Checkout, in the worse of two starved phases | 100, 1,640, 230 | 100, 280, 300 |
| Land over HTTP | 586, 1,553, 1,518 | 581, 2,192, 1,210 |
| Land over HTTP, with the cache dead | 23, 188, 135 | 31, 842, 199 |

The aim was twice the p99 with the node dead, plus 100 ms. **Lands over HTTP cannot meet it.** The script sends half of them to the starved cache and waits, and a process that is stopped for 290 ms cannot even refuse sooner.
A starved cache could close its port, and so be dead. But a region whose caches were all starved would then serve nobody, and nor would a client that knows one cache. That was not built.

A starved leader costs its first two stalls: lands had a p99 of 428 ms, and every land that took over 0.5 s began in the first 0.3 s.
With a store that took 1 s, lands had a p99 of 77 ms and the slowest checkout took 1.2 s, against 4.2 s with a silent store. So I did not build the hedged read of the replicas' retained copies.

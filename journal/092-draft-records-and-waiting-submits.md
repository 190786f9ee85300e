# 92. Draft records in the log, their feed, and submits that wait

## What holds today

- Versions, votes, comments and check results are log commands with a retry id. Their rows are in the table `History` under the prefix `d`, and are kept for good.
- Every request about a draft first confirms with a quorum that its replica is current. Regional caches forward these requests and cache nothing.
- The feed of events is a long poll between tiers, and server-sent events over HTTP.
- The leader lands waiting submits. It is woken by events and by changes of policy, and also looks at each one every minute.
- While lands queue on a node, it refuses the drafts of the callers whose lands queue, and keeps at most 16 other draft requests open.

## Decisions

None of the alternatives below was built, so there are no numbers to compare.

**Confirming every request.** A reviewer who votes through one node and reloads through another must see the vote. Carrying a minimum event number in every client would avoid the round trip between the replicas, but scripts would forget it.

**A long poll for the feed.** The feed of lands is a stream that each regional cache follows once for all its clients. A long poll needed no new frame, no cursor in the caches and no failover code, because each poll is an ordinary call.
Its price is one call to a replica for each follower and each batch of events. That is fine for tens of CI schedulers, and would not be for thousands of followers.

**A stack is saved one draft at a time.** An atomic save would need one command for the whole stack. Each version is valid alone, and a repeated save skips the versions that exist, so an interrupted save is finished by its retry.

**A stack whose lower drafts have landed.** The upper draft's base is older than its parents' lands, so it would conflict with them. The submit checks in the path index that only those lands have touched its paths, and then lands on the newest of them. No rebase is needed.

**Listing scans the open drafts.** An index by reviewer would go stale whenever a policy changes its owners. So a listing judges each open draft, and a page ends after a fixed amount of work.

**Giving way to lands.** At first a node refused every draft while any caller's lands were queueing. Under a policy, a draft is the only way to land, so one token's flood would have stopped everyone's work. A few drafts now still get in.

## A wrong guess

We expected the simulation to exercise drafts as soon as it sent them. Every seed got stuck instead, because simulated replicas did not report their feature level, so the cluster never left level 1.
The workload with reviews now reports the level. The ordinary workload still runs at level 1.

# 222. Offline tokens for a region that is cut off

## What holds today

Once its lease has ended, a regional cache serves only *offline* tokens, by the last revocations and tombstones that it knew. Such a token can only read, and lasts at most 24 hours.

## Problem

A region that was cut off stopped serving after 60 s, even the files that its caches held. No design can both serve a good token and refuse a revoked one there.

## Options

| Option | Assessment |
|---|---|
| A longer lease | It weakens the revocation of every token. Not built |
| Offline tokens, and a lease of 5 s for all others | Ordinary tokens would stop sooner than before. Not built |
| **Offline tokens, and the same lease for all others** | An administrator chooses the risk for each token or trust rule, and the lifetime bounds it |

A region's caches fetch from each other, and a cut-off cache refuses its peers' tokens too. Accepting those would have weakened the revocation of a cache.
So a cache shows its peers the offline token of its latest caller. Its request to a standby must still count as "local only", or the standby would ask the owner back.

## Result

A region 80 ms from the replicas was cut off for 90 s, under load, with offline tokens for its readers. In three runs of three, no read or checkout of cached files failed, and no answer was wrong.
In the first run, a checkout's p99 during the last 35 s of the cut was 85 ms.

## What failed

Purges arrived meanwhile, and each read of a content asked for *current* tombstones, which would have refused offline tokens again. One method now gives the list by which a token is served.

## What is left

- An exchange needs a replica, so a job that starts during the outage needs a token from before it.
- A cache that restarts during the outage serves nobody.

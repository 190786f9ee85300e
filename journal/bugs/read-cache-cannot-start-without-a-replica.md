# A cache that restarted while all replicas were down served nothing (open)

Tier 3. Cases: `read-cache-cannot-start-without-a-replica`.

**How it showed.** A restarted cache answered 503 for a file that it had served before.

**Cause.** A cache keeps only objects on its disk, which are named by their hashes. It learns from a replica which tree and which changes a trunk number has, and which tokens are revoked.

**Fix.** None was built. The blob store cannot stand in for a replica. It has no trunk numbers, and it lacks the revocations that commit a0f6f1e and older versions made. The cache would have to keep its recent lands and its revocations on its own disk. That disk may be older than the cluster's last accepted loss of data, and the cache would then serve lost lands under numbers that were used again. It may also lack a revocation that has no copy. A sound fix would store the era with those lands, and compare it with `eras/` in the blob store, which a far cache cannot read. Until then the cache refuses, which is retryable and never wrong.

A second review found no smaller fix. Stored trunk numbers alone would not be enough, because a node [stops serving after 60 s](read-cut-off-node-must-break-one-of-two-promises.md) without a source of revocations. A cache that has just started cannot trust its disk to say when it last heard of them, since the disk may be an older copy. So a cache without the blob store would have to refuse anyway, or it could serve a revoked token.

Two of those obstacles are gone in 0.2.0. A loss closes its trunk in the blob store, and the leader fills the store with every revocation. A cache beside the store could now save its recent lands, and serve them once it has read the store.
That is not built. A cache on an older disk would still miss a revocation or a purge that was made while the store was down, and it could report no head.

Serving only [offline tokens](../222-offline-tokens.md) does not make it safe. A cache that keeps running misses only what happened during the outage. One that starts on an older disk would also forget revocations and purges that it had confirmed,
and would serve a secret that `purge` had reported as erased. A running cache of the same region could vouch for it, but that cache already serves the region's clients.

**Test.** Only the case.

**Attempt to break it.** There is no fix to break.

**Cost.** None.

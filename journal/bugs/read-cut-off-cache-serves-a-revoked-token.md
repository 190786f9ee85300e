# A cache that was cut off from the replicas kept serving a revoked token

Tier 2. Cases: `read-cut-off-cache-serves-a-revoked-token`.

**How it showed.** A cache that had lost contact with the replica still served a file to a token 10 s after its revocation, and would have done so for as long as the cut lasted.

**Cause.** Revocations reached a node only through the log. A replica in a minority had the same fault. Such a node cannot tell whether the majority is down, when it must serve (P33), or is revoking tokens out of its reach, when it must not (P114). A time limit alone would therefore only trade one promise for the other.

**Fix.** The blob store has a copy of each revocation before `token revoke` returns. After a second without a majority's word, a replica or a cache reads those copies. A cache that cannot read them asks the region that it fills from, and then any replica. Each answer renews a lease of 60 s (`RevocationLease`). A node whose lease has ended lets nobody in. A Git gateway hears of these revocations through its cache's feed, and passes each request on with the caller's own token.

**Test.** `nodes_without_a_majority_learn_of_a_revocation_from_the_blob_store_and_serve_other_tokens` in `crates/cli/tests/e2e/access.rs` covers a replica, a cache beside the blob store and a far cache. It failed with the binary from before the fix. The end of the lease has only a unit test, in `revocation_lease.rs`.

**Attempt to break it.** We ran an outage of both the majority and the blob store. The surviving replica refused reads after 60 s, and its cache after 121 s. When the majority returned, all nodes served and landed again, although the blob store was still down. We also ran a revocation out of the reach of a cache that had lost the blob store too, and the cache served the token. Both break a promise, so they are [open bugs](read-cut-off-node-must-break-one-of-two-promises.md). We read that `accept-data-loss` needs no lease, and that a blob store whose folder is gone renews none.

**Cost.** A node that reaches neither a majority nor the blob store stops serving after 60 s, which breaks P33. That includes a far region whose only link is cut. During those 60 s it may serve a token that is revoked meanwhile, and each tier of caches behind it may add 60 s. No design can keep both promises for such a node. Without a majority, each node lists one folder of the blob store about once a second. An idle replica confirms its state with the majority about once a second.

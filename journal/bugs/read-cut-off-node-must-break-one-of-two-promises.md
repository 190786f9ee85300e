# A node that was cut off from everything served a revoked token for a minute, and then served nobody (open)

Tier 2. Cases: `read-cut-off-node-serves-a-revoked-token-for-a-minute`, `read-cut-off-node-stops-serving-after-a-minute`.

**How it showed.** A cache that reached neither a replica nor the blob store served a token 10 s after its revocation. With the majority and the blob store down, the surviving replica refused all reads after 60 s, and its cache after 121 s.

**Cause.** Such a node has no source of revocations, and [serves only until its lease ends](read-cut-off-cache-serves-a-revoked-token.md). Before that fix it served every token for as long as the cut lasted.

**Fix.** None. Take two runs in which a node hears nothing from anybody. In the first, the majority and the blob store are down, and the node must serve a good token (P33). In the second, they are up beyond a cut and `token revoke` returns, so the node must refuse that token (P114). The node sees the same in both runs, so it breaks one promise. The only way out is for `token revoke` not to return while any node is out of reach. The token would then still read on that node, so this would change only what the administrator is told. The length of the lease chooses between the two bugs.

**Test.** The two cases. The second also checks that the nodes serve and land again when the majority returns without the blob store.

**Attempt to break it.** An independent review ran both cases, which showed their bugs, and checked the argument. It holds, because the node's input is the same in both runs. The review weighed two changes. `token revoke` could wait until every lease has ended. The replicas do not know which caches exist, so it would always have to wait for minutes, and the token would read for as long as it does now. A node could also pass on the age of its news, so that the tiers' leases do not add up. That would shorten the first bug by as much as it brings the second forward. The review also paused a follower and a cache for 72 s, revoked a token meanwhile, and queued reads with it. Both refused those reads when they continued.

**Cost.** None.

# A node that was cut off served a token after `token revoke` had returned

Tier 2. Case: `read-cut-off-node-serves-a-revoked-token-for-a-minute`.

**How it showed.** A cache that reached neither a replica nor the blob store still served a token 10 s after its revocation.

**Cause.** Such a node serves until its lease ends, and the command did not wait for that. Each tier also began a whole lease from any answer of the tier above.

**Fix.** [The command waits for the nodes, and news keeps its age](../128-confirmed-revocations.md).

**Tests.** `a_revocation_returns_only_once_every_node_refuses_the_token` and `the_lease_ends_without_news_and_begins_again_with_news`.

# Purges waited for nodes that had been removed

Tier 3. Cases: `ops-purge-waits-for-a-removed-search-node`, `ops-repeated-drain-cache-leaves-every-purge-waiting`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `remove-search-node`, or a `drain-cache` that was interrupted and repeated, no purge was ever done.

**Cause.** A purge waits for a node until its token is revoked. Only the last step of an uninterrupted `drain-cache` revoked one, and it ignored a failure.

**Fix.** A local removal notes the token's name before it rewrites the description. Each later change, and `up`, revokes the noted names until that has succeeded. For separate machines, the listed step names the token of every kind of node.

**Cost.** None.

**Test.** `the_token_of_every_removed_node_is_revoked_also_after_an_interruption` in `crates/cli/tests/e2e/cluster_folder.rs`.

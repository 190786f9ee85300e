# One job's forged tokens locked the other jobs of a shared node cache out

Tier 2. It has no case.

**How it showed.** One job sent forged tokens to a shared node cache from 1,000 threads. Another user's checkouts each had a new, good token. Seven of eight exited 75 with "many tokens from this address were not signed by this cluster".

**Cause.** [The fix against forged tokens](read-forged-tokens-are-never-slowed.md) refused every new token on a connection that had shown a forged one, for as long as the flood lasted. All jobs of a machine share the node cache's connections. The clients of a proxy do too.

**Fix.** Such a connection's new tokens now wait for their check. Each connection has one request in its address's queues. The connections that have failed share one place, so the others wait no longer than before. A long queue on the shared connection would still starve the other jobs. So the node cache has each new token checked before its first call, and one container may have only 16 such checks under way. All eight checkouts then succeeded, in at most 0.5 s each.

**Test.** `a_new_good_token_gets_in_on_the_connection_that_carries_a_flood_of_forged_ones` in `crates/server/http/tests/server/connections.rs` failed before the fix. `one_job_has_only_a_few_unknown_tokens_before_the_cluster_at_a_time` in `crates/cli/tests/e2e/containers/hostile.rs` failed with the node cache's check switched off.

**Attempt to break it.** We ran checkouts with new tokens through a shared node cache without a majority, without any replica, and without any node. Each ended as at commit 978f3a5, and took as long. A checkout of a cached number also worked as the node cache's very first call, after all replicas had died. Revoked tokens were refused, whether the node cache had seen them before or not. One user's 80 checkouts at once, each with a new token, all succeeded. We read that a token which was accepted once is still checked again before it gets cached bytes. A job with a valid token can also send forged ones through tunnels, which are connections of their own. We have not run that together with the flood above.

**Cost.** A token's first call through a shared node cache takes one more round trip. Behind a proxy that shares its connections, a new token waits 1 to 2 ms for each forged one that is ahead of it.

# One token's large land cut the watches and downloads of other tokens

Tier 3. It has no case.

**How it showed.** A connection carried a watch of Bob's and a watch of Ada's. When Ada's large land claimed her readers' memory, the node closed that connection. Bob got a retryable error, but Ada could repeat this at will.

**Cause.** [A claim](read-watches-get-their-tokens-large-land-refused.md) closed each connection whose last token was the claimant's. A shared node cache and a proxy send many callers' requests on one connection.

**Fix.** A connection remembers that it has shown the tokens of several callers, and a claim leaves it open.

**Test.** `a_large_land_does_not_cut_a_connection_that_carries_another_tokens_watch` in `crates/server/http/tests/server/connections.rs`, which failed before the fix.

**Attempt to break it.** We read the other reasons for which a node closes a connection, and ran one of them: [a revocation cut the other tokens too](a-revocation-cuts-another-tokens-responses.md), which is now fixed. We read that a token which has used up its open requests still has a shared connection closed, so the others get a retryable error. We read that a token gains no memory by making its connection a shared one. The test `a_large_land_gets_the_memory_that_its_tokens_watches_hold` has the same limits, steps and assertions as before its body moved into a helper.

**Cost.** A token whose memory is held by responses on such a connection must end them itself before its large land fits.

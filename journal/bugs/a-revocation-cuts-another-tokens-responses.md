# Revoking one token cut the watches and downloads of other tokens

Tier 3. It has no case.

**How it showed.** One connection to a regional cache carried a watch of Bob's, and then a watch of Ada's. When Ada's token was revoked, the cache closed the connection, and Bob's watch ended too.

**Cause.** A node closed each connection whose last token was revoked. A shared node cache and a proxy send many callers' requests on one connection. [A large land](large-land-cuts-another-tokens-responses.md) had the same fault.

**Fix.** A connection remembers the last two tokens that it has shown, and is closed only if both are revoked. The revoked token's own watches and downloads still end, because each stream checks its token before every item.

**Test.** `a_revocation_does_not_cut_a_connection_that_another_token_uses` in `crates/server/http/tests/server/overload.rs`, which failed before the fix.

**Attempt to break it.** We ran a watch on a connection that another valid token had used before, at a replica and at a regional cache. The revocation ended the watch, which never showed a later land.

**Cost.** The unread responses of a revoked token keep their memory while another token keeps their connection open. That was already so if the other token came last. If the last two tokens are both revoked, any others on the connection still get a retryable error.

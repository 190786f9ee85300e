# A client without a valid token could keep a node checking signatures

Tier 2. Cases: `read-forged-tokens-are-never-slowed`.

**How it showed.** Every request of a flood with a forged token was checked and answered with 401, as fast as the requests came.

**Cause.** A node remembers good tokens, but checked a forged one twice for each request, on the threads that serve everybody. No caller was charged for that.

**Fix.** Failed checks are counted for each source address, or each IPv6 network. Once an address has had 100, and more than 10 a second, its checks run one at a time with a pause of 1 ms after each failure. They wait in a queue, because a good client may share the address. A connection that has failed already, and a repeat of the last forged token, get 429 without a check, and the read pacer then slows that connection. A remembered token never waits.

**Test.** `a_flood_of_forged_tokens_is_refused_unchecked_and_a_new_good_token_still_gets_in` in `crates/server/http/tests/server/connections.rs` failed with the throttle switched off. A unit test in `signature_throttle.rs` covers a flood of different tokens on different connections.

**Attempt to break it.** We ran a flood from one job of a shared node cache, and [it locked out the other jobs' new tokens](forged-tokens-lock-out-a-shared-connection.md). Since that fix, a connection that has failed waits instead of getting 429. We read that a regional cache checks each token before it forwards a request, so its clients cannot make it suspect at a replica.

**Cost.** During a flood, a new token from the same address waits about 1 to 2 ms for each connection of the flood, and gets 429 after 4 s. Each further address of an attacker gets a twentieth of a core. A flood of connections or of other cheap requests is still not prevented.

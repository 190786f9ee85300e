# A cache whose own token was revoked kept serving revoked readers

Tier 2. Cases: `read-cache-with-a-revoked-token-serves-revoked-readers`.

**How it showed.** 12 s after its revocation, a token still read a file from such a cache, whose `/healthz` answered 200.

**Cause.** The cache took the refusal of its feed for an outage, and went on with its old list of revocations. A Git gateway did the same.

**Fix.** After that refusal, a cache or a gateway lets nobody in until its feed delivers the revocations again. Replicas that cannot be reached change nothing.

**Test.** `a_node_whose_own_token_is_revoked_serves_no_reader_that_is_revoked_later` in `crates/cli/tests/e2e/access.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** A cache or a gateway whose token expires stops serving until it gets a new one.

# A token's open watches kept its own large land out

Tier 3. Cases: `read-watches-get-their-tokens-large-land-refused`.

**How it showed.** Beside 300 watches of its token, every attempt of a large land got 429. Without the watches it was accepted.

**Cause.** A land is guaranteed only a twentieth of its caller's memory. A watch or an unread response that had taken from the shared rest never gave it back.

**Fix.** A write that needs more than its guaranteed part, and is refused while the caller's readers hold more than theirs, claims that memory. Within half a second, the node closes the caller's connections that are only sending long responses. For 5 s the readers get only their guaranteed parts, so that watchers that reconnect cannot take the memory again.

**Test.** `a_large_land_gets_the_memory_that_its_tokens_watches_hold` in `crates/server/http/tests/server/connections.rs`. It failed when the node did not act on claims.

**Attempt to break it.** We ran a claim beside a connection that two tokens shared, and [it was cut](large-land-cuts-another-tokens-responses.md). That is fixed. We read how a connection is cut: its socket is dropped without the end of the response, so HTTP/1.1 and HTTP/2 clients see an error. A watch resumes at its client's next number. An HTTP/2 connection that always has an unanswered request is not closed, so a client can still keep its own land out that way.

**Cost.** The land's first attempt still gets a retryable error. The same token's watches and downloads on that node are cut, and must resume. Other tokens are not affected.

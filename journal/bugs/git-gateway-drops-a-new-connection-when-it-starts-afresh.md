# A node that stopped or started afresh closed new connections without an answer

Tier 3. Cases: `git-gateway-drops-a-new-connection-when-it-starts-afresh`.

**How it showed.** A Git gateway started afresh while clients sent one request on each new connection. Some of those requests got no answer, in place of a retryable error.

**Cause.** A stopping server closed every connection that had no open request. That included the connections that it had accepted but not yet read.

**Fix.** A stopping server of any node first closes only the connections that have had a request. The others get 1 s for their handshake and their first request. The server answers that request with 503, because a node that starts afresh may hold lost lands.

**Test.** `shutdown_answers_a_connection_that_was_accepted_but_not_yet_read` in `crates/server/http/tests/server/limits.rs`. It failed when all connections were closed at once. The case holds.

**Attempt to break it.** We stopped a replica, a cache and a gateway, with and without TLS, each with four new connections. A read and a land that were sent 0.3 s later got 503. A silent connection and half a TLS handshake delayed the stop by 1 s. Half a request delayed it by 5 s, as at 90c934e. Over HTTP/2 only the first request was refused, which is [now fixed](stopping-node-serves-a-new-http2-connection.md).

**Cost.** A connection that sends nothing delays a stop or a fresh start by 1 s. A connection whose first request takes longer is still closed without an answer. A regional cache still closes its port while it starts afresh, as in any restart.

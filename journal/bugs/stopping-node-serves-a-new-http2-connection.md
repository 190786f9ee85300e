# A stopping node refused only the first request on a new HTTP/2 connection

Tier 3. It has no case.

**How it showed.** A client sent two requests together on a connection that a stopping node had accepted but not yet read. The first got 503, and the second was served. A node that starts afresh may hold lost lands, so it should serve neither. We saw no wrong answer, and no release has this fault.

**Cause.** [The fix for dropped connections](git-gateway-drops-a-new-connection-when-it-starts-afresh.md) refused a request only if its connection had had no request before. The refused request counted as one.

**Fix.** A connection remembers that its first request came too late, and the server refuses all its requests.

**Test.** `shutdown_refuses_every_request_on_a_new_http2_connection` in `crates/server/http/tests/server/connections.rs`. Before the fix, its second request got the head.

**Attempt to break it.** Somebody else read the change, and ran nothing. The mark is set only by a connection's first request, so a request on a connection that was in use before the stop is served as before.

**Cost.** None.

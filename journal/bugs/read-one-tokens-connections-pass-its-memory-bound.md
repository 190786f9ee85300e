# One token's connections could hold any amount of unfinished input

Tier 2. Cases: `read-one-tokens-connections-pass-its-memory-bound`.

**How it showed.** 11,000 connections of one read token, each with an unfinished block of headers, made a cache grow by 1,696 MiB.

**Cause.** A node counted connections, but not their buffers. Only HTTP/1 had a deadline for unfinished headers.

**Fix.** Each connection estimates its buffers from its longest frame or head, and from its most frames and requests at once. Its caller pays for that from a fair pool before the input is parsed. When the caller's share is used, the connection waits, and the caller's idle connections with such buffers are closed. Unfinished HTTP/2 headers get 10 s. The fixed 36 KiB of each connection is still bounded only by the setting `connections`, because thousands of writers may share a token.

**Test.** `idle_connections_with_large_buffers_are_closed_when_their_token_needs_the_memory` and `headers_that_never_end_close_an_http2_connection` in `crates/server/http/tests/server/connections.rs`. Both failed without the fix.

**Attempt to break it.** An independent review read the charging of buffers, and found no stall. The fixed cost of a connection is still outside the bound: 8,000 idle connections took 177 MiB where `total_memory_bytes` was 64 MiB. That [was fixed later](read-idle-connections-pass-a-tokens-memory-bound.md).

**Cost.** A token can have about 3,000 connections at work with frames of 64 KiB on one node. Beyond that, its clients wait and reconnect.

# 3. Fair shares of a node between tokens

## What holds today

This page is a historical record. Its mechanisms have been replaced by [one design for admission](059-admission-control.md), in which
every request is charged to its caller.

## The problem

A node must stay within its memory limit under ten times the load that it can serve, and one greedy token must not starve the
others. Yet a single token may legitimately send all of the traffic, as the token of a cache or of a CI fleet does.
There may also be 23,000 tokens.

**Options.** Only the last was built, and its behaviour under overload was not measured here.

1. *A rate for each token.* Nobody knows the right rate, and any one rate is wrong either for the CI fleet or for a person.
2. *A queue for each token, served in turn.* Fair, but a waiting request still holds its connection and body, and
   is refused late if at all.
3. *A dynamic threshold*, which is how network switches share buffers between ports. A token may take more of a pool only if
   the amount that it already holds is at most the amount that is still free. This needs two counters, and no request waits.

**We chose option 3**, for requests, body bytes and unsent answers alike. In a pool of 4,096 request slots, three greedy tokens that arrive
one after another get 2,049, 1,024 and 512 slots, and a fourth token is still admitted. The price is that a single token can use only half of a pool, so
each pool is twice the size that one user needs. A body is charged by its declared length before it is read. Long
computations (manifests, packing) are limited to one for each core. In the queue for those computations, a token gets at most one slot for each core.

**Idle connections.** hyper uses the same timeout for an idle connection and for half-sent request headers, but clients that land changes stay
idle for minutes. So the server runs both timers itself: 15 minutes for an idle connection, and 10 s for the headers. With 10,000 idle HTTP/1.1
connections over TLS, a cache used 21 KiB for each connection, and 0.05 s of CPU in 12 s. `GET /v1/head` took 83 µs of CPU
(release build, busy machine). We did not measure 23,000 connections on one node, because the machine allowed only 20,000 open files.

**Bugs that tests found.**

- We used `BodyExt::map_frame` to hold a request's slot while its answer was sent. That adapter hides the body's length, so every answer was sent with chunked encoding. Three
  tests that read raw sockets failed.
- Refusing a body unread works for our own client, but curl over HTTP/2 reported the reset and not the 413. The
  server now reads and drops a refused body for up to 3 s first.

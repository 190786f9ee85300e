# 4. Telling a silent node from a slow one

## What holds today

When an answer is late, the client probes the node's `/healthz`. The client turns to another node only if the
probe gets no answer, or if the node says that it is not ready. A slow but healthy node therefore causes no
duplicate requests.

## The problem

When a leader is paused or silently cut off, the gap between acknowledgements may be at most 1 s. The election takes
about half of that time. So a client has well under a second to give up on a node. But a healthy node can also take
half a second to answer under overload, or for a manifest of 60,000 files. Asking a second node then doubles the load that made the first
node slow.

**Options.** Only the last was built; the others were not measured.

1. *A short timeout on each request.* A request that needs longer never succeeds.
2. *Hedge every request after a fixed time*, that is, send a copy to another node. This is fast, but every request of an
   overloaded cluster is sent twice.
3. *HTTP/2 pings with a short timeout.* Whenever a busy machine answers one ping late, hyper closes the connection with
   all its requests. Also, a ping cannot say "alive, but cut off from the leader".
4. *Probe.* After 120 ms without an answer, the client asks the node's `/healthz`. One probe serves all of the client's
   waiting requests. The client asks another node in only two cases: no byte at all arrives for 250 ms plus three round
   trips, or the node says that it is not ready. The first attempt keeps running, so a false alarm costs one duplicate
   request and causes no failure.

The client measures the round trip during the TCP connect, which the node's kernel answers whatever the process is
doing. An unhealthy node is tried last until a background probe finds that it has recovered. So the client pays the wait
only once.

**Measured**, release build with TLS, on a machine whose load average was 80 to 200 on 32 cores:

| | ms |
|---|---|
| `trunkline head`, all well (10 runs) | 19 to 30 |
| The same with one of two caches paused (the 8 of 16 runs that tried the paused cache first) | 391 to 395 |
| One land through a cache, sent as the leader is paused (6 runs, no other traffic) | 474 to 754 |

**What we got wrong at first.**

- All calls had the same deadline of 8 s. When the replicas had no majority, `trunkline head` took 9.8 s to say so.
  Calls that need the quorum now stop retrying after 3 s.
- Any event on the feed counted as progress. But a node begins each feed by sending its token revocations. A node that
  always failed just after sending them would have been retried for ever, with no pause. We found this by reading the code, and it now
  has a test.
- A regional cache that owned an object, and was alive but did not send it, was given 30 s. By then the request's
  deadline had passed, so the next cache in the ranking was never asked. The owner now gets 3 s, the next cache 9 s and
  the third 30 s. We also found this by reading the code.

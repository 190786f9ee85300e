# 543. Bytes tell a slow connection from a dead one

**What holds today.** A client closes a connection only if no byte at all arrives for 20 s after it has written ([`arrivals.rs`](../crates/client/client/src/arrivals.rs)).
A download that has nowhere better to go waits for as long as data arrives, until both 75 s have passed and 64 MiB of other data have come.

## The mistake

[Page 533](533-fetches-fail-only-without-progress.md) took the mount's own deadline away, and its test ran at 4 Mbit/s. An independent tester tried slower links, and found two more deadlines in the client beneath it:

- **HTTP/2's keep-alive.** It sends a ping after 5 s without a whole frame, and closes the connection 20 s later. A frame has up to 1 MiB, and the ping's answer waits behind all data that the node has queued.
- **75 s for an object.** An attempt that is given up leaves its data in the node's socket and on the link. The next attempt waits behind that, and is given up too.

At 240 kbit/s, a read of 3 MB in a mount had carried 9.9 MB after 297 s, and had not ended. It now takes 202 s. A read of 250 KB at 32 kbit/s failed, and now takes 132 s. Checkouts and pulls use the same code.

## Options

Only the chosen options were built.

| Problem | Rejected | Chosen |
|---|---|---|
| The ping | Small frames: fast links would pay for them. A longer timeout: dead connections would last longer, and some link is always slower | **Keep the pings, but take any byte for their answer** |
| The wait for an object | No limit: a regional cache's connection is never quiet, so a stuck object would wait for ever | **A limit in bytes as well as in time.** A fast link reaches it long before 75 s, and behaves as before |

## Cost

A connection whose last write was the cancellation of a request is closed 20 s later, and opened again when it is needed.
A pause of over 3 s still counts as a stall, and the first attempt at an object is still given up after 3 s. Those reads therefore carry each byte twice.

# A storm of connections

**What holds today.** A connection on which no request has begun is *opening*. There are 16,384 places for those, and each may send 24 KiB and take 30 s for its TLS handshake.
Only with the first byte of a request does a connection need one of the 2,048 anonymous places.

## The problem

Both caches restarted, and 23,000 writers reconnected and landed at once. After 60 s, 22,533 had not landed, and the caches had closed 83,908 connections. Once 2,048 connections had shown no token,
each new one displaced one that was 500 ms old. The writers shared four processes, so their handshakes took longer than that, and each retry displaced another.

## The options

A slow client and one that stalls on purpose look the same. Under attack, a node accepts as many connections in each protected period as it has places. So only more places help both.

| Option | Verdict |
|---|---|
| Protect a handshake for 10 s, and leave the rest in the kernel's backlog | 2,048 stalled handshakes would then limit the node to 200 new connections a second. Not built |
| The same, with a cap for each address | Writers behind one proxy or NAT share an address with each other, and with the attacker. Not built |
| More anonymous places | A connection that sends requests can hold hundreds of KiB. Not built |
| **Many places for the cheap stage** | Chosen |

Opening connections borrow the listener's free file descriptors, and give way when those run out. One whose request has begun cannot be displaced while it waits for an anonymous place, so under attack
it waits no longer than it did in the kernel's backlog. Only a connection that has lasted 500 ms in its stage is ever displaced, as before.

## Measurements

With the new places alone, no connection was displaced, but 17,784 writers still failed. I had missed the handshake's own limit of 10 s, which the four busy processes also exceeded.

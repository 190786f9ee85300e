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

**The aim of 23,000 lands within 30 s is not shown.** The machine's load average was 85 to 180, the writers shared four processes, and a process could open only 20,000 files. Each row is one run.

| Writers | Change | Did not land | Connections that the caches closed |
|---|---|---|---|
| Python, HTTP/1.1, six cores | None | 22,533 | 83,908 |
| The same | Places for opening connections | 17,784 | 0 |
| The same | 30 s for a handshake, instead of 10 s | 12,589 | 613 |
| Trunkline's client, which stays connected, on 20 busy cores | The same | 11,092 | 33,854 |
| The same | The client keeps a dial for 30 s, instead of 2 to 5 s | 10,776 | 32,506 |
| Trunkline's client, which exits after its land | The same | 78. Half landed within 43 s, and the rest within 70 s | 40,921 |
| The same, on six cores | The same | 0. Half landed within 39 s, and all within 53 s | 25,758 |

I had first missed the handshake's own limit of 10 s. In the third row the Python writers ran into their own limit of 30 s for an attempt. A cache's memory peaked at 540 MB, against 130 MB when it closed the connections.

Trunkline's client dials a second cache when the first is late. In a storm each cache thus gets all 23,000 writers, and here a cache had room for about 14,000. I take that for the cause of the last four rows, but did not prove it.
The writers also used 174 and 151 s of CPU in the last two runs. In the last one, other clients' checkouts took up to 11 s, and 3 of their 63 `land` commands had to be repeated. Keeping the dial gained nothing that these runs could show.

## What is left

[A later entry](213-a-storm-of-slow-clients.md) ends most of the second dials.

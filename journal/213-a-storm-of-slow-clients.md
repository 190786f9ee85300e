# A storm of clients that are themselves slow

**What holds today.** A client whose own timers fire late waits that much longer for a probe. It closes a connection that has answered no call within 2 s, unless a call waits for it.
While anonymous places are scarce, a node keeps an HTTP/2 connection [opening](154-a-storm-of-connections.md) until its first request begins.

## The problem

23,000 of Trunkline's clients connected to two caches, landed, and stayed connected. They shared 4 to 16 processes, and each cache could hold 15,904 connections.
A client that ran only once a second found its cache late and then down, and dialled the other. Its probes have no token, and its preface came long before its request.
Both took anonymous places and displaced each other. Each displaced client dialled again, which made all of them slower still.

## Measured

Each row is one run with 16 processes. Every row has [the shorter handshake](bugs/tls-handshake-took-a-second-round-trip.md) except the first, and every row closes unused connections.
The first row is from a quiet machine with 32 cores. In the others the five nodes shared four cores of a machine with the given load average, so **they rank only the client's patience**.

| Patient client | Preface stays opening | Paced accepting | Load | Landed | The last, after | Closed by the caches |
|---|---|---|---|---|---|---|
| | | | Quiet | All | 38 s | 144,122 |
| | Yes | | 134 | 1,335 | 67 s | 153,919 |
| Yes | | | 152 | All | 35 s | 98,131 |
| Yes | | Yes | 159 | 22,158 | 68 s | 9,107 |
| **Yes** | **Yes** | | 280 | All | 29 s | 1,982 |
| Yes | Yes | Yes | 132 | All | 28 s | 45,023 |
| Yes | Yes | Yes | 210 | All but 14 | 60 s | 34,663 |

With 8 and 4 processes, the first row's code landed only 1,656 and 3,135. In the kept row, another client's slowest checkout took 7 s.
Before unused connections were closed, 5,000 writers held 9,337 connections. Afterwards 23,000 held 23,657.

## Options that lost

| Option | Why not |
|---|---|
| Accept a connection only while fewer than 64 have yet to be polled | No gain that these runs could show. It was three lines, and was not committed |
| One unfinished handshake for each client | A client that lags finds each handshake finished when it looks. Not built |
| Protect anonymous connections for longer | An attacker's connections would be protected too. Not built |

## What is left

Run the storm with one process for each writer, on machines of their own. A probe could carry the token, so that its connection needs no anonymous place.

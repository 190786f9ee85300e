# 76. New TCP connections between regions are slow

## What holds today

A client grows the receive buffer of each connection to 4 MiB when it connects. A server does so when a request with a valid token declares a body of over 256 KiB.
The code is `grow_receive_buffer` in the crate `protocol`.

## The problem

The land of `move` took twice as long just after a restart. We had guessed at cold database caches. Timers showed otherwise: of 1.62 s, the replica worked for 0.28 s.
The file list took 0.97 s from the regional cache to the leader. The same list then took about 0.5 s to become readable in the far regions, through the feed. The first uploads of `asset` took up to 1.5 s each.

All of these were connections that had carried little before. Linux starts a socket with a receive buffer of 128 KiB, and grows it as data arrives.

## Options

We sent 4 MiB four times on one new connection, between two machines 40 ms apart, with a small script. Each cell has two runs.

| Receiver | Congestion control | The first transfer | The second |
|---|---|---|---|
| Default | BBR, these machines' default | 675 and 476 ms | 175 and 147 ms |
| Buffer grown | BBR | 225 and 226 ms | 68 and 65 ms |
| Default | CUBIC | 370 and 334 ms | 92 and 89 ms |
| Buffer grown | CUBIC | 246 and 247 ms | 88 and 110 ms |

`SO_RCVBUF` is the usual way, but Linux caps it at about 200 KiB unless an operator changes a setting, and it turns automatic growth off. Setting `SO_RCVLOWAT` grows the buffer too, and the buffer stays grown when the option is reset.
Programs cannot rely on that from the manual. If a kernel stops doing it, connections are merely as slow as before.

A server does not grow every connection's buffer. It stops reading from a client that floods it, and thousands of such connections could then fill 4 MiB each.

We did not build two other options. Compressing the file list needs a new protocol version, and helps only lands. Keeping connections warm with padding costs bytes all day.

## Result

| `move`, less than a minute after a restart, one run each | Before | After |
|---|---|---|
| From the cache to the leader | 0.97 s | 0.15 s |
| The land | 1.62 s | 0.79 s |
| The slowest job | 2.46 s | 1.12 s |

The reports (`b393457:reports/fleet/upload-designs/README.md`) are `a-move` and `d-move`. These machines send packets of up to 60,000 bytes, so the default buffer holds only two. With ordinary packets the sender's slow start takes longer, and the gain is probably smaller.

The remaining 0.79 s are 0.10 s to hash the files, 0.27 s to reach the leader, and 0.37 s there: checking the request, finding the contents, reading the index rows, and the verdict. No step has more than 0.11 s at the leader.

## A slow restart that was not one

An earlier report said that filling the caches took 105 s after a restart with 34,379 objects waiting for Garage. The benchmark's `warm` command first waits until that backlog is empty. We found this by reading its code.
Garage takes about 250 objects a second with fsync, so that wait is enough to explain the whole time.

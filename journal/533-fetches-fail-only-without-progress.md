# 533. A mount's fetch fails only without progress

**What holds today.** `progress.rs` in the crate `mount` wraps each fetch of a content, a tree node or a view. It has no deadline. It ends a fetch once every node has been out of reach for 10 s and no data has arrived. If the client gives up while data is arriving, the fetch starts again.
The client's own deadlines [count arriving bytes too](543-slow-or-dead-connections.md).

## The mistake

Each fetch had 10 s, whatever its size. A copy-up asks for 8 MiB at once, so at 4 Mbit/s a file of 10 MB could never be written. A trial of reported faults found that. A small read failed in the same way behind large ones.

## Options

| Option | Verdict |
|---|---|
| Smaller requests, or a deadline that grows with the size | Not built. Either fails a fetch that is queued behind others |
| Count the progress of the fetch's own bytes | Not built. HTTP/2 sends frames of up to 1 MiB in turn, so a fetch may see nothing for minutes on a link that is working |
| Rely on the client's own rules alone | Not built. The client waits at most 75 s behind other data, and fetches that wait for each other would fail one by one in an outage |
| **Count any data on the connections for downloads** | Chosen |

## Cost

A fetch that can never succeed may be tried again while other downloads go on, up to 20 times. A node that answers probes but sends nothing now delays a read until the client gives up, which takes at least 42 s where it took 10 s.

# 207. A machine lists a long selection itself

## What holds today

For 8,192 paths or more, the node cache asks for the view, fetches the tree nodes that it lacks level by level, and walks them. It keeps 128 MiB of nodes in memory, together with its mounts.
Shorter selections still get [a manifest from pieces](149-manifests-from-cached-pieces.md). The code is in [`local_manifest.rs`](../crates/client/daemon/src/server/local_manifest.rs).

## The problem

Manifests took [60% of the caches' CPU](175-halyard-on-separate-machines.md). On quiet cores, one of folders costs 6.5 ms, which is near the 3 ms that TLS needs. A build graph's costs 38 ms, and either kind costs 79 ms at an old trunk number.
The graph's profile is flat: about 7 ms for decoding the request, 8 ms for lookups in two caches, 6 ms for finding names, and 5 ms for TLS and the kernel.

## Options

| Option | A graph's cost to the cache | Verdict |
|---|---|---|
| Huge pages, since much of the time is cache misses | 35 and 47 ms, against 35 and 43 ms | No gain |
| Paths as differences, and filtering the cached pieces | About 19 ms (estimated) | Twice as cheap at best, and no fewer bytes |
| Send whole folders, and let the machine filter them | About 10 ms (estimated) | 40% more bytes, and nobody knows cheaply how large a folder is |
| Fetch the nodes as objects, from their owners | Not built | A request to every cache for each level. An owner may also lack a node that the view's cache has derived, which would fail in a region that is cut off |
| **Fetch the nodes from the cache that gave the view** | 13 ms | Chosen |

## Measured

60 build graphs of `halyard` were listed on 3 million files, 124 lands apart, which is one machine's share. The machine started empty, and the cache held every node. The three passes alternated, and gave the same files. The figures are for 60,000 files.

| | The cache's CPU, ms | Bytes | The machine's CPU, ms |
|---|---|---|---|
| Manifest from the cache | 37.5, 37.2, 35.2 | 3.36 MB | 30, 31, 28 |
| **The machine keeps nodes** | **14.2, 13.4, 11.6** | **1.03 MB** | 67, 64, 55 |
| The same, with a new machine for each job | 47.9, 37.6, 42.2 | 4.51 MB | 93, 79, 85 |

So a machine pays 33 ms, about 1% of a job, to save the cache 23 ms and 2.3 MB. A single-use machine is a little worse off than before. A developer who is 40 ms from a cache waits for about a dozen round trips.

## Reports of popularity

I had not suspected the report that follows each checkout. It cost the cache 3 to 8 ms, as much as a manifest of folders. A machine now sends at most 100 KB of reports a second, which in `halyard` is about one job in six (calculated).

## What is left

- A node costs the cache 5 µs, because it is encoded again from its decoded form. Nodes that are stored flat would be copied instead, and would also make every walk faster.
- Peers and prewarming bring no nodes, and a restart forgets them.
- A job of folders at an old trunk number costs what it did.

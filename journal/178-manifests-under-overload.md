# 178. Manifests under overload

## What holds today

A node works on [24 manifests of one token](../crates/server/http/src/manifests.rs) at a time, in order. A request with 1,024 paths or more travels compressed, and is unpacked only in its turn.

## The problem

In [the first burst on 66 machines](175-halyard-on-separate-machines.md), both caches collapsed, and did not recover between the bursts. Each received up to 350 MB/s and sent about 50 MB/s. One refused 59,896 manifests and answered 8,092, in that run and a short one after it.

Every manifest began at once. A build graph's request holds about 5 MB, so a backlog of a hundred used up the token's 512 MiB. Pages then ended early for lack of memory, and each further page, like each retry, uploaded the 2 MB of paths again.

## The changes

| Change | Effect |
|---|---|
| The queue, and compressed requests | One cache refused 75 manifests and answered 2,139. It received under 40 MB/s. The jobs' p50 fell from 101 s to 14 s. The two were not measured apart |
| Reused buffers | The allocator returns any buffer of 2 MiB to the kernel at once. Copying pieces into fresh pages was 11% of the cache's CPU |
| A walk stops at its first missing node, and levels skip folders that have a piece | Levels were 18% of the cache's CPU, on the threads that forward lands |

The last two were chosen from a profile, and were not measured by themselves. With all changes, four caches and peers, a job cost the caches 0.083 s of CPU beyond the lands. The target is 0.09 s.

Raising `read_memory_bytes` would only have moved the collapse to a longer backlog. A turn ends after 2 s at the latest, because stalled readers must not stop their token's other machines.

## What is left

- Clients of 0.1.0 do not compress, so their waiting requests can still use up the memory.
- Only the benchmark on many machines shows the collapse. The unit test covers just the queue's rules.
- When a cache's CPU and link are both full, lands through it are slow: 1.3 s at the p99 in `single-use` without peers.

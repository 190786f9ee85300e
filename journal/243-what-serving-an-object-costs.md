# 243. What serving an object costs

## What holds today

A regional cache looks each object up once, and writes 56 KiB of TLS at a time. That saves a tenth of its CPU on loopback, and [a fifth on a real link](244-a-busy-cache-on-a-real-link.md).

## The problem

On separate machines, [a cache's CPU seemed full](210-halyard-after-the-redesign.md#what-it-showed) at 400 to 500 MB/s.
My first profile had one reader, and a sixth of it was threads going to sleep and waking. A full cache does little of that. So `cache_cost` now runs 24 readers at once.

## The roofline

One core served objects of 2.7 KB on average from memory, out of 400,000 files.

| Part | For each object, µs | The least that it could take, µs (estimated) |
|---|---|---|
| The kernel's TCP | 1.10 | 0.85 |
| Two lookups and a reference count, all cache misses | 0.96 | 0.2 |
| Copying into a frame, and again into TLS records | 0.71 | 0.4 |
| AES-GCM | 0.42 | 0.42 |
| HTTP/2 and the rest | 0.54 | 0.2 |
| All | 3.7 | 2.1 |

## What was tried

Three passes of 1.6 million objects alternated on a busy machine. Its speed varied, so the last column divides all CPU time by the cipher's, whose work is the same in each row.

| Change | Thousands of objects for each CPU second | CPU time over the cipher's |
|---|---|---|
| None | 323, 271, 292 | 8.9 |
| One lookup | 364, 261, 314 | 8.5 |
| **That, and writes of 56 KiB** | 352, 352, 371 | **7.9** |
| That, and writes of 300 KB | 339, 360, 386 | 7.5 |
| That, and touching a batch's memory before copying it | 371, 290, 317 | 8.6 |
| That, and huge pages, of which the kernel had few | 360, 377, 295 | 8.3 |

- rustls writes 64 KiB and its records' headers, which is a little more than the kernel's largest packet. Smaller writes therefore make fewer packets. Larger writes gain a little more, but each stalled reader would hold 300 KB that nobody is charged for.
- The first lookup served to start fetching the misses early. They now start once the hits in memory are sent. A cold cache has no hits, and a new land's contents are being prefetched anyway. Jobs at old numbers can lose up to a round trip for each request, which I did not measure.
- Touching the memory only moved the wait from the copy to the touch.

The result is 3.2 µs, or 1.5 times the roofline. The rest needs an index of our own that can prefetch, and encrypting straight from the objects. Neither would make a cache on a link of 5 Gbit/s send more.

## What was left alone

| Idea | Why |
|---|---|
| Cheaper receiving | In a new machine's node cache, the threads that receive took 11 to 14% of the CPU. Most of the rest creates files and decompresses, as in [entry 208](208-a-new-machines-cpu.md) |
| Fewer bytes without a new format | Compressing popular files again at zstd level 19 saves 4.7% on 1,500 Rust files, for 25 times the CPU. Only [groups](176-blob-groups.md) or dictionaries reach a tenth |
| Fewer tree nodes from the origin | A run without jobs at old numbers read none. In `halyard`, with 7 such jobs of 61, tree nodes added 44% to the reads and 11% to the bytes. They come in batches from the replicas, not from the blob store |
| Sending searches past the cache | In one profile beside [fifty agents](230-search.md#fifty-agents-beside-a-burst), encoding and decoding took about 2% of the cache's CPU. Lookups, and walking and comparing trees, took about 30%. So the likely cost is the differences that the search node asks for, not the forwarding |

That run of `halyard` was before these changes, on two CI machines and an overloaded host. A job cost the cache 0.27 s. Its profile was flat: lookups, copies and the cipher were under a quarter of it.
So the target of 0.09 s on one machine remains missed.

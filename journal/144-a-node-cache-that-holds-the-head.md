# 144. A node cache that holds most of the head

## What holds today

Compressed *bundles* may take seven eighths of a node cache, whatever the machine's memory. They are append-only files of 4 MiB with a flat table, and are evicted by popularity.
Each process hashes an object once, and recognises it afterwards by a keyed tag. The code is in [`node-cache/src/bundles`](../crates/client/node-cache/src/bundles/mod.rs).

## The problem

At the real size, the regional caches' links can send 18 MB for each job of a burst, and a job is 170 MB compressed. The compressed head is about 8.1 GB, and the default node cache has 8 GiB.
But [bundles got only what did not fit into memory](028-node-cache-segments.md#how-much-for-bundles): 6 GiB on a machine with 16 GiB of memory, and 1 GiB on one with 64 GiB. That rule came from the small burst, where CPU was short and links were not.

More room for the old bundles was not enough:

- Each segment wrote a bundle of its own. A warm job's few changed files are spread over many segments, so they made many files of a few KB.
- The index held each id twice, beside a pointer and the trunk id. A full one would take about 700 MB (extrapolated).
- Each object took one read and one BLAKE3 hash at each use.

## The check of an object

Each row is the least of seven passes on one core, over 60,000 objects of the real sizes: 602 MB plain, and 172 MB packed.

| Check | ms | Does it resist a folder that was changed on purpose? |
|---|---|---|
| BLAKE3 of the plain bytes, against the id | 207 | Yes |
| BLAKE3 of the packed bytes | 105 | Only if the expected hash is kept in memory |
| XXH3-128 of the packed bytes, stored in the bundle | 9 | No |
| GMAC of the packed bytes, as associated data in `ring` | 106 | Yes |
| **AES-GCM over a copy of the packed bytes, keeping only the tag** | **25** | **Yes** |

A stored checksum is the cheapest, and it catches accidents. But cache folders now travel in images and in CI systems' saved caches, and whoever can write one could then choose the source code of later jobs. Release 0.1.0 did not allow that.

So nothing on the disk is trusted. A process checks an object against its id when the object arrives or is first read. It then keeps 8 bytes of the AES-GCM tag over the id and the packed bytes, under a key that it drew at its start.
Later reads compare the tag. Equal packed bytes decompress to equal plain bytes, so an equal tag is as good as the hash unless it was forged. The key, the tags and the ciphertext never leave the process's memory, which is why one nonce is enough.
A forger must guess blindly. For an object of 1 MiB, a guess succeeds with a probability of at most about 2^-48. A tag that differs is no verdict: the object is hashed in full, and its bundle is dropped only if that fails.

I expected GMAC to be the fast way to use the cipher, but `ring` hashes associated data one block at a time.

The price is that a machine which has just booted hashes each object at its first use, exactly as if it had been fetched.

## The files and the index

| Option | Why not |
|---|---|
| Files that are written once, from a buffer | Every fetch must flush, so a mount would still make a file for each object |
| Append to one file, with a header before each batch | Loading would take a read for each batch |
| One index file for the whole cache | It must be kept in step with evictions and crashes |
| Only 8 bytes of each id in the index | It would save 62 MB. But a caller on the shared socket can name a colliding id, and the failed check would drop a good bundle |
| **Append to `N`, and to a flat `N.table`** | Chosen |

A table needs no checksum, because a wrong row only fails the check of its object. A purge can find every copy of a content in the index, and drop those bundles.

A synthetic full cache of 2.59 million objects in 1,760 bundles took **195 MB** of memory, with a peak of 210 MB. Loading it from memory took **0.46 to 0.57 s of CPU** in three runs. The machine's load was 170, so the wall time of 2.4 to 2.9 s says little.
The number of objects is capped, so that tiny files cannot make the index larger.

## Reading

A batch's objects are sorted by their place, and those less than 4 KiB apart take one read. The table gives the node cache's CPU for a build graph's plain checkout of 57,903 files, all from bundles. The runs alternated on a busy machine.

| | CPU, ms |
|---|---|
| Before | 2,180; 1,940; 1,990 |
| Merged reads and tags | 1,930; 1,850; 1,950 |

That is only 6%, and within the noise of any one run. A plain checkout also writes a segment, hashes it again and sends it to the command, and decompressing alone takes over 560 ms. I did not measure the two changes apart.

## Eviction

The bundle with the fewest bytes read for its size goes first. Counts are halved whenever four times the capacity has been read. Three details were needed:

- **Reads from uncompressed copies must count.** My first version counted only reads of bundles, and evicted the most popular files, because segments had served them. An existing test caught it. Each job now counts a sample of 4,096 of its files.
- **The newest eighth is spared.** Otherwise a project that has just become popular would be evicted before its second read, each time.
- **Counts are rounded,** so that age decides among bundles that nobody has read. Without that, the sizes of their tables would decide.

No bundle is rewritten to save a few popular objects. They are fetched once more, into a new bundle. The counts are not saved, so after a restart all bundles start equal.

The limit on how fast bundles are written is gone. It saved 4% of the node cache's CPU in the small burst, but a job that joins another's fetch should find the objects in the bundles.

## Results

Each row is one run with seed 1, and every answer was right. The machine's load was above 100, so only the bytes are reliable. No machine was prewarmed.

| `halyard` on 3 million files: one warm machine with a node cache of 3 GB, 53 jobs | From the regional cache, MB for each job | Contents fetched | Contents lacked | Ratio | Node cache's CPU, s |
|---|---|---|---|---|---|
| Before | 22.2 | 18.5 | 4.0 | 4.6 | 1.50 |
| After | **10.1** | 6.4 | 4.0 | **1.6** | 1.47 |

The aim was a ratio of 1.3, which a cache of 3 GB misses. The new share and the new eviction were not measured apart. With the default of 8 GiB, a machine with 16 GiB of memory had a ratio of 0.97 even before. The gain there is for machines with more memory, which I did not run.

I feared that the standard burst would suffer, since its small cache now keeps fewer files uncompressed. A reduced one had 100,000 files and 240 jobs of 2,000 files.
A job fetched 2.5 MB instead of 3.0 MB, and took 98 ms of the node cache's CPU instead of 111 ms. That is one run of each, so it shows only that there is no large loss.

## What is left

- The janitor process is forked after the index is loaded. It keeps the old copy of each page that changes later, which can double the index's memory after a restart with a full cache. Fork it first.
- Loading fills one hash table on one thread, before the node cache answers. Several tables could be filled at once.
- Decompressing is now most of a read's cost. Only [solid frames](146-compressing-neighbours-together.md) would lower it.

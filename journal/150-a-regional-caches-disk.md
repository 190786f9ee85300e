# 150. A regional cache's disk is a series of append-only segments

## What holds today

A regional cache appends objects to about 128 segment files, and deletes the oldest segment to make room. Each record has its id and an XXH3 checksum. A second file lists a segment's records in 16 bytes each, and is all that a start reads.
A response reads its objects in batches of 256 KiB, and treats them as hits.

## The problem

A cache served 14,000 to 18,000 objects for each second of CPU from its disk, and ten to twenty times as many from memory. Each object took a trip to another thread inside `foyer`, went through the path for misses, and was decompressed and hashed.
`foyer` also gave every object a page of 4 KiB, and needed a thread and a runtime of its own to survive a failed write ([entry 39](039-gaps-found-in-review.md)). It has no call that reads a batch, so we replaced it.

**The roofline** is the rate from memory, less one `pread` and one copy for each object. An earlier study measured 220,000 objects a second for that on a machine that served 280,000 from memory.

## Measured

`cache_cost contents` fetched and verified the 388,302 contents of eight jobs over TLS. The cache had 100 MB of memory, so 88% of the objects came from its disk. The machine was overloaded.

| Objects for each second of the cache's CPU | In the page cache | Page cache dropped first | From memory | Disk used |
|---|---|---|---|---|
| `foyer` | 17,600 and 15,200 | 14,100 and 12,700 | 162,000 and 199,000 | 1,476 MB |
| Segments, each batch on another thread (on overlayfs) | 74,000 and 85,000 | 77,000 | | 677 MB |
| **Segments, read in place if the page cache has them** | 113,000 and 132,000 | 63,000 and 80,000 | 169,000 and 117,000 | 677 MB |

The passes from memory ran seconds after a restart, and disagreed. Three further passes each, on a cache that had settled, gave 151,000 to 165,000 with `foyer` and 174,000 to 192,000 with segments.

With a thread for each batch, 13% of the CPU still went to switching threads. `preadv2` with `RWF_NOWAIT` now reads on the response's own thread. Only what that call refuses goes to another thread, which starts all those reads together.
A file system without that flag, such as overlayfs, always takes the second way. The second row was measured on overlayfs, so the last step's gain includes that difference.

## Why a checksum is enough

Only objects that have been verified against their hash are written. The checksum covers the id and the packed bytes, and a read also compares the whole id. Damage therefore passes with a probability of 2^-64, also if an index entry points at another intact record.
A damaged copy is dropped from the index, and the same response fetches the object again. The checksum does not stop somebody who can write the cache's folder, but that person also holds the cache's keys. Node caches verify every content that they download.

## What else changed

- An owner that lacks an object used to borrow only from its standby's memory. The standby now lends from its disk too, and gives up after 500 ms for a batch.
- A restarted cache no longer copies its disk into memory, nor tells its standby to ([entry 18](018-regional-cache-ownership.md)). Those steps made up for the slow disk.
- Changing `disk_bytes` keeps the newest objects. On a disk that is nearly full, the cache evicts instead of growing.

## Left to do

- Eviction is by age alone. With the default size, the head's oldest contents begin to leave after about five weeks of lands, and are fetched again when a job needs them.
- The time to open a full disk was not measured. It reads 48 MB of index for 3 million objects.
- To purge one content, overwrite its record. The index needs no change.
- Filling a cold cache still costs about 60 µs for each object, as before.

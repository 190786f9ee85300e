# 28. Storing the node cache's contents in segments

## What holds today

The node cache stores uncompressed contents in segments of about 1 MiB that no path reaches, and keeps compressed bundles across restarts. Merging misses and evicting by segment work as described here.
Since [a later decision](067-one-copy-of-each-file.md), segments are in memory by default, each object of over 8 KiB has a file of its own. [Bundles now get seven eighths of the capacity](144-a-node-cache-that-holds-the-head.md), and have another format.

## The problem

A CI machine may keep 10% of the head's files, which is about five jobs' worth. So every job brings thousands of objects
into the node cache, and evicts as many. With a file for each object, the cache would create and remove an inode for
each. That is the very cost that a checkout tries to avoid (`029-checkout-methods.md`).

## Choice

The missing objects of a request are laid out in path order, in files of about 1 MiB that we call segments. As soon as a
segment's last object has arrived, the segment is decompressed, hashed and written with one call. Each object starts at
a 512-byte boundary, so the kernel can serve it in place. A large file has a segment of its own.

- **Merging concurrent misses needs no second data structure.** A miss is entered in the index as a planned segment, and
  the next request for that object waits for the segment. If the fetch fails, for example on a revoked token, each
  waiting request tries with its own token.
- **Nothing is synced, because nothing on disk is trusted.** A segment is hashed again after a restart, or when its size
  or ctime has changed. Bytes that the daemon reads itself are hashed on every read.
- **Whole segments are evicted**, starting with the segment that has been used least of late. Each use is weighted by
  the share of the segment that it needed. Under plain LRU, one job of scattered files would renew every segment. Plain
  LRU was not measured.
- **Unlinking a segment is safe while a job runs**, since the kernel has the file open. So the daemon needs no record of
  its jobs, and can be killed at any time.

## Measured

We compared segment sizes on two cores of a quiet EPYC machine, in one run each (`tools/bench/scripts/machine_cost.py`,
jobs back to back):

| Segment | A job in the steady state: CPU in ms, ms until its files are read, MB fetched | Four jobs at once on an empty machine, ms |
|---|---|---|
| 256 KiB | 196, 154, 6.02 | 433 |
| 1 MiB | 192, 155, 5.99 | 409 |
| 4 MiB | 185, 149, 5.96 | 380 |

Those differences are about as large as the noise between runs, so we kept 1 MiB. Using one runtime worker instead of
two also made no difference beyond the noise.

In the steady state, a job fetches 6 MB of its 12.5 MB. The fleet of 95 machines had a hit rate of 0.48. The burst's
report shows that jobs fetched 1.35 to 1.43 times the bytes that they "lacked". The report's model never evicts, so
every object that is fetched again after an eviction counts as excess.

## Not built

A cache of compressed objects would hold 3.5 times as much. But every hit would have to be decompressed, hashed and
written again. That takes 67 ms of CPU for 4,000 files (71 ms cold minus 4 ms warm, on a busy machine). Most of the cost
of a miss is that same work, and the slowest jobs miss nearly everything in either kind of cache. We did not measure a
compressed cache's hit rate.

## Segments lost their names

A review found that an overlay served whatever was in the segments' files. If a segment was overwritten after the mount,
that job read wrong bytes. The test `damage_to_the_cache_reaches_no_checkout_that_exists_already` reproduced it. Only
the last option was built.

| Option | Why not |
|---|---|
| fs-verity | Our test kernels lack it. It also forbids the write, which people who clean a cache do not expect |
| A read lease, and copying the files to the overlay's upper layer before the writer may continue | It protects only while the daemon lives, and the daemon may be killed at any time |
| Unlinking a segment while it is in use | The kernel never lets an unlinked file get a name again, so each use would end in a copy of the whole segment |
| **Segments without names, and named *bundles* of the compressed objects** | Chosen |

A segment is now an `O_TMPFILE` that the daemon keeps open. So what the section above says about restarts and rehashing
no longer applies. What outlasts the daemon is the bundles, which hold the objects as they came from the network. Those
objects are verified whenever they are decompressed. Bundles cost a second write, of under a third of the bytes. They
are also the compressed cache that the section above lists as not built.

## How much for bundles

At first, bundles got half of the cache's capacity. An ordinary job then fetched 5.1 MB, against 6.6 MB with no bundles.
But on a busy machine it took 139 ms instead of 129 ms, and 168 ms of the daemon's CPU instead of 147 ms. A hit in a
bundle saves only the transfer, and decompressing is the more expensive part.

We then modelled the burst in units of whole projects, for a machine that lives for 35 jobs. Each cell gives two shares
of a job: the share that must be decompressed, and the share that must be fetched. The rows differ in how fast the
weight of a past use fades, measured in multiples of the cache's capacity.

| Bundles' share | None | 1/8 | 1/4 | 1/2 |
|---|---|---|---|---|
| Uses fade over 2 capacities | 0.43 / 0.43 | 0.45 / 0.44 | 0.47 / 0.41 | 0.52 / 0.35 |
| Over 16 | 0.41 / 0.41 | 0.45 / 0.44 | 0.47 / 0.41 | 0.51 / 0.35 |
| Over 16, remembering evicted projects | 0.42 / 0.42 | 0.43 / 0.42 | 0.45 / 0.41 | 0.50 / 0.35 |

So the eviction policy hardly matters, and we built no record of evicted projects. Bundles now get an eighth of the
capacity, and uses fade over 8 capacities. On a CI machine, bundles were evicted four jobs after they were written. So
the cache now writes at most the bundles' share of the capacity in any ten minutes. That cut the daemon's CPU from 120
to 115 ms, in a run that also pinned its threads. The price is that a cache with a high turnover keeps little across a
restart.

**This change brought a bug**, which we found by trying `ulimit -n 1024` by hand. Every segment is now an open file, so
a checkout of over 1 GB always failed, even a plain one. That limit now decides how many segments a checkout may hold at
once. A checkout that needs more is written as plain files, in batches.

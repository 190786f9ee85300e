# 69. How a land of any size reaches the regions

## What holds today

- The replicas announce each uploaded batch to the regional caches, before the land's verdict. They also send the caches every land's file list, in pages if it is long.
- A cache prefetches the announced contents for which it is the owner or the standby, newest first. No land is too large for that. One token bucket limits prefetching to a burst
  of a third of the cache's memory for objects, which is 512 MiB by default, and to 32 MiB/s after that.
- An owner always asks its sources in the same order: a follower for what the follower holds itself, then the blob store, then the replicas' full search.
  In a far region the owner asks the caches beside the blob store instead. The replicas therefore send each content to the caches once, however many regions there are.
- The feed and the views have other TCP connections than lands do.

This replaces the parts of [decision 18](018-regional-cache-ownership.md) on fresh contents and on lands that are too large for the feed. The change is commit ad1fa41.

## The problem

In [the starting point](066-hard-bursts-starting-point.md), the checkouts of `sweep` waited 38.6 s on idle caches. Four thresholds decided how a cache treated a land:

| Threshold | Beyond it |
|---|---|
| 4,096 files | The feed left out the file list. The cache fetched a view of several megabytes for each number, and then the new tree nodes |
| 2,048 files or 32 MiB | The cache prefetched nothing |
| 1 MiB in one file | The cache did not prefetch that file |
| 5 to 10 s after the land | The cache assumed that the blob store had the contents |

A content of an unlisted land never counted as fresh, so the caches asked Garage first. Garage answered about 800 reads a second, and 93% of the answers were "not found".
The last threshold was wrong for small lands too, since Garage can be minutes behind.

## Where to look for a content

| Option | Verdict |
|---|---|
| Remember fresh ids for longer, and for large lands too | Not built. A restarted cache remembers nothing, and no fixed time is long enough |
| Announce in the feed how far write-behind has come | Not built. A request names only ids, so the cache would need an index from each id to its land |
| Ask the blob store and a replica at once | Not built. Garage would still get 30,000 useless reads while it is busy writing |
| **Always ask a replica first, only for what it holds itself** | Chosen. It needs no state, and is right after an eviction or a restart |

The chosen order costs a truly cold batch one more request inside the first region. A batch has up to 1,024 ids. It let us delete the set of fresh ids, the `Holder` argument that
every fetch carried, and one kind of request between caches.

A follower can be behind the leader, from which the cache heard of the content. So a follower that lacks an id first confirms that it is current, and looks again. If that takes over 200 ms,
the cache asks the next replica, and the leader last. Without a quorum, each live replica can therefore delay a cold read by 200 ms.

## Which nodes send the bytes

Far regions used to fetch fresh contents from the leader, which already sends every byte to two followers. Spreading three regions over the followers would have left each follower sending
1.5 times the land. We instead let far regions ask the first region's caches for everything, as they already did for stored contents. That also removed the last use of the distinction between fresh and stored.
The price is that far regions depend on those caches' network for new contents. Requests from other caches therefore skip [the queue for a congested link](070-serving-a-congested-link-in-order.md).

## File lists

A cache could have requested a long list after hearing of the land. The list of `move` has ten pages, which would take ten round trips of 40 ms. Sending the pages in the feed, before the land,
takes no round trip. Only regional caches get the pages, because 30,000 watchers do not need them. A cache uses a list only if the pages are consecutive, complete and carry the land's id.

## Keeping a prefetched land in memory

The library behind the cache's memory keeps 3% of its capacity for items that have not been read twice. We found that by reading its source. A full cache would have evicted most of a 300 MiB file
before CI asked for it. No benchmark shows this, because the benchmark's repository fits in memory. New items now have a third of the capacity, and the prefetcher's burst has the same size.

## Results

These are single runs on separate machines in three regions, with Garage and six CI machines. The "after" runs also have the changes that send uploads through the log, and the last of them have a new node cache.
The first column is from 32 CI machines.

| The slowest job's checkout, after its land was acknowledged | 914f062 | Six CI machines, before this change | After |
|---|---|---|---|
| `sweep` | 38.6 s | | 0.24 and 0.82 s |
| `move` | 1.0 s | 0.60 s | 0.15 s |
| `asset` | 3.6 s | 3.4 s | 1.7 to 2.3 s, in four runs |

In the runs of `sweep` and `asset`, the bytes that crossed between regions were 0.99 to 1.00 times the bytes that the far regions lacked. The origin sent a third of what the three regions lacked together.

## What is still open

Decisions [75](075-uploads-beside-the-log.md#what-failed) and [77](077-small-lands-beside-an-upload.md#lands-that-become-readable-late) return to the first two points.

- The checkout of `asset` moves 320 MB at 140 to 190 MB/s. One CI machine takes 100 to 150 MB/s from each cache in other runs too, so we suspect the CI machine. We did not profile it.
- While `asset` uploads, other lands become readable later: the p99 is 340 to 600 ms, against 66 to 155 ms before uploads were prefetched. A follower that lags behind the upload would explain it, since the
  cache waits up to 200 ms for each follower. We did not confirm that. Fetching small lands from the leader is the next thing to try.
- In the starting point, `move` delayed one region's small lands by 756 ms. Views of several megabytes shared a TCP connection with the forwarded lands, and now neither views nor the feed do. That cause is a guess from
  reading the code. Afterwards the far regions had a p99 of 70 and 60 ms. The first region had 241 ms in that run, while its writers' machine was receiving 88 MB/s of other traffic.

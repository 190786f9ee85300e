# 77. The three queues in which small lands wait behind a large one

## What holds today

- A client spreads the batches of an upload over up to four of its region's caches. Each cache has a window of batches, which shrinks when small requests through that cache take over 25 ms longer than they did at best.
- A replica has four log entries of uploads under way, where it had eight.
- The verdict of a large land still holds up the log, for about 3 µs for each file.

## The problem

Beside `sweep` and `asset`, other writers' lands missed their p99 of one round trip plus 100 ms in five of six runs. We put timers into the caches, the log and the state.
The report (`b393457:reports/fleet/upload-designs/README.md`) has the runs, and their timers (`b393457:reports/fleet/upload-designs/timers.txt`). There were three causes.

## The link of the cache that forwards the upload

In `d-asset`, small lands had a p99 of 226 ms in the sender's region and 109 ms in the other far region. No land took over 75 ms at the leader. 33 of the 35 slow lands in that region had gone through the cache that forwarded the upload.
The client kept 24 batches under way, about 55 MB, on a path that moved 80 MB/s. Separate connections do not help when the queue is in the link.

| Option | The land of `asset` | Small lands in the sender's region |
|---|---|---|
| 24 batches through one cache | 4.45 s | 226 ms |
| 16 batches | 4.55 s | 173 ms |
| Both caches, each with a window that follows the delay | 3.27 s | 170 ms, and 157 ms in the other far region |

No fixed number suits every link. The client already sends a small request before each batch, to ask which contents are missing. That request travels as a small land does, and its time rose from 44 ms to up to 200 ms.
So its delay steers the window, as in LEDBAT. A window never falls below three batches, so an upload that shares a congested link with others still moves.

With that, both far regions were equally slow. The queue had moved into the log.

## The log

Eight entries are about 5 MB, which is 50 ms of the log's work at 100 MB/s, and every small land queues behind them.

| Entries under way | The land of `asset` | Small lands in the far regions |
|---|---|---|
| 8 | 3.27 s | 170 and 157 ms |
| 4, and [with pages reused](075-uploads-beside-the-log.md#the-disk-was-not-the-limit) | 3.65 and 3.67 s | 131 and 112 ms; 97 and 108 ms |
| 3, likewise | 3.89 s | Not recorded |

We chose four. It costs a large upload about a tenth of its speed, and probably an import too, which we did not measure. The two runs with four entries have no figure for the replicas' own region.
[Sending the bytes beside the log](075-uploads-beside-the-log.md) avoids this queue.

## The verdict

The leader needed 86 to 110 ms for the verdict of `sweep`, with its index rows already in memory. The followers needed 160 to 200 ms, but no land waits for them. One such pause delays about three of a region's 200 lands, so it only just reaches the p99.
With the final settings, `sweep` left small lands at 117 and 127 ms in the far regions. On a leader that is half as fast, the verdict alone would miss the target.

We tried sizing the verdict's collections ahead. A test program applied 30,000 edits in 77 and 87 ms before, and in 76 and 75 ms after, on a busy machine. We did not keep that. The profile is flat, and led by cache misses in the row cache.
The next thing to try is to hand the dry run's rows to the verdict, and to read again only beneath folders that were touched since.

## Lands that become readable late

[Decision 69](069-prefetching-lands-of-every-size.md#what-is-still-open) found that other lands became readable up to 0.6 s late during an upload. Here the p99 in the worst region was 280 ms with 24 batches through one cache, and 146 ms with paced batches.
Each is one run. So at least part of that delay was the same queue in the cache's link.

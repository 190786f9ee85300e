# 209. Lands through a cache whose CPU and link are full

## What holds today

A response that waits in [the send queue](../crates/server/regional-cache/src/send_queue.rs) sends one object a second. One whose next batch is slow gives up its turn, and returns to the front when the batch has come.
That missed the target of 250 ms when every job ran on a new machine without peers. [Entry 244](244-a-busy-cache-on-a-real-link.md) found another cause.

## The problem

In that case, lands through the caches had [a p99 of 1,349 ms](177-peers.md#single-use).

## A wrong guess

Each waiting response sent 256 KiB a second, so a thousand of them would fill a link. I cut that to one object, and ran 150 small jobs through a link of 80 Mbit/s between network namespaces.
Lands had a p99 of 338, 419 and 622 ms before, and 328, 443 and 467 ms after. That is no clear gain. The change stays, because the arithmetic holds for a longer queue.

## The cause

On [separate machines](210-halyard-after-the-redesign.md), `ss` showed up to 123 connections with unsent data, while only 5 to 60 responses waited. The round trip to the replicas had grown from 40 to 130 ms.
A response whose batch was not ready was taken to come from upstream, and left the queue for good. But a busy cache's disk reads are not ready at once either, and each escape made the next more likely.

| `single-use`, 165 jobs on one cache | Lands' p50 | Lands' p99 |
|---|---|---|
| Release 0.1.0, with the whole head in its memory | 103 ms | 422 ms |
| A response leaves the queue for good once a batch takes 20 ms | 162 ms | 870 ms |
| **It returns to the queue** | 112 and 105 ms | 446 and 356 ms |

## What is left

I did not find out what the remaining delay consists of. Manifests, tree nodes and each response's first batch bypass the queue. The limit also falls by only one response for each probe, and a land shares the cache's threads with the responses.

# 85. A silent cache on a congested link

## What holds today

- A client gives a probe more time if a TCP handshake with that node has just been slow. The time grows by three times the handshake, and by 900 ms at most.
- A regional cache that has given up two peers waits up to 1.5 s for one of them to answer, before it asks the origin. It gives up the first peer as quickly as before.

## The problem

Two caches hold each object, so losing one cache should cause no reads from the origin. Tests showed that for a killed cache on a fast link. No test had a congested link.

The new test `jobs_on_a_congested_link_outlast_a_silent_cache_and_spare_the_origin` runs five jobs against three caches. All share one link of 16 Mbit/s, whose queue holds 100 ms.
A round trip therefore takes up to 200 ms. The test pauses one cache while the jobs fetch. It failed in 2 of 8 runs: the two other caches read 1,675 of the 5,000 files from the origin.
No job failed, and no file was wrong.

The count is a third of the files, which is the share that one of three caches does not hold. A node counts as down if it is silent for 120 ms and then misses a probe of 250 ms plus three round trips.
That rule used the shortest round trip ever measured, and zero before the first connection was open. Opening a connection over the congested link takes up to 600 ms.
We concluded that the jobs took a live cache for dead and went to the third cache, which then made the same mistake and asked the origin.

## The options

| Option | Verdict |
|---|---|
| A longer timeout for every probe | Not built. Every failover would take longer, also for lands |
| Learn from probes that are answered late | Not built. A node that is slow itself would earn more time, and clients would stop avoiding it |
| **Learn from the TCP handshake** | Chosen. The node's kernel answers a handshake, so a slow handshake means a slow link. A paused or overloaded process earns nothing |
| **Be patient only with the second silent peer** | Chosen. Two caches seldom fail at once. If they do, a killed cache refuses the connection and costs no wait, and a silent one costs 1.5 s once |

We built the last option first. With it alone, 38 of 40 runs passed. The other two failed in another way: the test waited in vain for the jobs to ask the first cache.
The jobs had apparently passed over a live cache from the start. With both changes, all of 40 runs passed. Each run had two cores of a busy machine.

## What is left

- A client whose connections are already open learns nothing from a handshake. If its link then queues packets for over 250 ms, it can still pass over a live cache. It then reads from the standby.
- The [send queue](070-serving-a-congested-link-in-order.md) raises its limit whenever no batch of 256 KiB was sent within 20 ms. By that arithmetic it has no effect on a link of under about 100 Mbit/s.
  The test's first version waited for responses to queue, and none did.

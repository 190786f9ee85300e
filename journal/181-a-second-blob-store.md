# A second blob store

**What holds today.** A cluster may have two blob stores of equal rank. A write goes to both and succeeds if either takes it. Either store may deliver a key, and only both together can say that it is absent.
The replicas drop a content once both stores have delivered it. If one store stays down until the replicas' room runs out, they settle for one copy, and say so. The leader later compares the stores' listings, and copies the difference.

## The problem

With five replicas over three regions, the loss of the blob store's region failed all 420 cold reads of a test, and would have lost every older content for good.

## What was wrong with the plan

[The plan](155-regions.md) had a mark for each store, a filler that walks the changesets, and a command that freezes a lost store. None of it was built.

| Part of the plan | Fault | Instead |
|---|---|---|
| Lands stop until an operator freezes the store | The outage that the layout exists for would stop the main job, only later | The replicas keep what they have room for, and then go on with one copy. A gauge, an alert and `cluster status` show it |
| Drafts, revocations and records go to every store that is not frozen | Each would fail from the first second until the operator acts | [Drafts go through the log](180-drafts-go-through-the-log.md). The others are written to either store, and read from both |
| A store may say that the other is frozen | Two freezes from two sides would each vouch for an old record, and a cut-off cache would trust its own store about revocations | No store speaks for the other |
| A mark for each store in the log | The log must then name stores. It also cannot notice that a bucket came back empty, or was replaced | The log has one number, the last batch that was dropped with one copy. A stamp in each store says which number it has been filled to |
| The filler walks the changesets | It must also know chunk lists, drafts, branches, and whatever holds contents next | It compares listings, in 256 sections and one for each open week |

The price of listings is that catching up takes time in proportion to the history: 72,000 requests to each store for a year of 15 million lands, in each of at least two passes (computed).
It is paid only after the replicas have dropped single copies. At 40,000 lands a day with 14 KB each, their 2 GiB last almost four days, not counting drafts.

## Why the guard is not weakened

The guard needs the newest record that was ever acknowledged. Writing to either store and reading both gives it that, whichever store was down. The reverse rule, writing both and reading either, would be as safe.
It would let a majority restart without one store. But no replica could then be added or moved during the outage, and no revocation could be confirmed. A survey needs every voter anyway, so it cannot finish while a region with replicas is lost.

A node whose configuration lacks the second store reads only the first. So the guide says to move no replica while the new configuration is rolled out.

## Choosing a store

Replicas have no region, and a setting for it would be one more thing to get wrong. Each node probes both stores twice a second, and reads the one that answers sooner.
The probes also tell when to stop waiting for a store. A read moves after 750 ms of silence, and a write gives the store up after 1.5 s. Without them, the circuit breaker would have made some reads wait 3 s every 23 s, for as long as the outage lasted.

## Measured

[The last section](#three-regions-measured) has the figures. With the first region lost, none of 420 cold reads failed, in each of four runs. A machine that named only the lost region failed all its jobs in the first run, and none in the three runs that gave it a fallback.
Two more runs ended before any fault, because the script could not move the leader into the first region.

## A wrong guess

The comparison skips contents that are still to be read back, and I counted every content that a waiting upload lists as one of those. But the replicas keep one row for a content in many uploads.
If an earlier upload had dropped that row with a single copy, nobody copied the content, and both stores were called complete. After 450 seeds with lost regions had passed, two of the next 2,000 showed it.
`a_dropped_content_is_copied_although_a_later_upload_lists_it` now covers it.

## The switch `checksums`

A bucket with Object Lock, which is a natural choice for a second copy, refuses uploads without a checksum. Some other stores refuse uploads with one. No request tells which kind a bucket is, so this stays a switch that is off.

## What is left

- A listing does not show damage, so only `verify` repairs a damaged copy, and only of a landed content.
- A comparison that a change of leader interrupts lists everything again. It copies nothing twice.
- A cache asks a replica before it asks a store, and that replica confirms with a majority. So a cold read beside the second store still takes two round trips between regions.
- A restore fills only the first store.

## Three regions, measured

[Five replicas in three regions](../docs/guides/regions.md), with two blob stores, took 80 lands per second at commit c1a7447. The regions were network namespaces on four cores of a busy machine, and the stores were mocks of S3.
The table gives the median and the p99 of a land over HTTP, in ms, for each of four runs.

| Writer's region | Round trip to the leader | Median | p99 | Median without the first region |
|---|---|---|---|---|
| First | 0 ms | 52, 58, 113, 186 | 72, 78, 247, 465 | |
| Second | 40 ms | 97, 99, 176, 276 | 115, 124, 328, 572 | 91, 90, 106, 106 |
| Third | 80 ms | 138, 136, 220, 317 | 158, 172, 388, 638 | 174, 176, 193, 195 |

The distances alone cost 40, 80 and 120 ms. When the first region was lost with its leader and its store, acknowledgements paused for 0.7 to 1.2 s, and no checkout or cold read through the other regions' caches failed.
Restarting a survivor then paused them for 3.0 to 5.5 s.

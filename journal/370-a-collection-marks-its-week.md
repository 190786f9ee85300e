# A collection marks its week

## What holds today

A collection lists some staged objects, writes the mark `collected/WEEK`, reads the claims, and then deletes only what it has listed.
A restored cluster's first start claims the store, and then reads the marks. So the collection stops, or the start sees the mark.

The start copies the restored contents out of each marked week, into the week of the restored history. If that week is marked too, they get their permanent keys. If one is gone already, [the start is refused](341-a-restored-cluster-checks-its-drafts.md).

## The problem

A collection read the claims once, and then deleted. A restored cluster could claim the store, find its drafts whole and start between those two steps.

## The options

| Option | Verdict |
|---|---|
| Read the claims again before each deletion | Not enough by itself, because a leader can be paused after any read. Built as one part |
| The start is refused while a mark exists, and the collection removes its mark | A cluster that is lost during a collection would block its own restore. And a request that was given up can arrive after the mark has gone. Not built |
| The mark stays, and the start copies what it needs | Built. Nobody waits for anybody, and no deleted key is needed again |

A concurrent write of the value `claims` can drop the new claim before the trunk has a founder's record. So a restored trunk first writes `announced/TRUNK`, which no other trunk overwrites.

## The cost

On a bucket, each batch of 256 deletions takes about seven more requests. The store keeps one empty mark for each week.
If the store's earlier cluster has collected the backup's own week, which takes about six weeks, the contents of the restored drafts never leave that store.

## What is left

Release 0.2.0 writes no marks and ignores claims, which [entry 442](442-drafts-beside-an-old-release.md) deals with.
If the backup's own week is marked, the restored cluster saves new drafts into a marked week. A deletion that was listed before the claim, and is still on its way, can take such a content, but only if the earlier cluster had staged the same bytes in that week.

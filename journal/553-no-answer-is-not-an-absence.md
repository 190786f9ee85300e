# 553. No answer is not an absence

## What holds today

Nothing concludes that an object is absent, or that a record is the newest, from a store that may have lost it or left it out. It waits, or fails with an error, until something vouches for the answer.

## The mistake

Several safety checks read the blob store, and took "I found nothing" for "there is nothing". That is the dangerous default: no revocation, no other cluster, no newer record of the log.
[One failed listing](bugs/failed-listing-counts-as-empty.md) let a cache serve a revoked token, and a purge erase another cluster's file. A missing record let a replica on an old disk lead without acknowledged lands.

## The attempts

The record of the log's position took the most attempts.

| Attempt | What got past it |
|---|---|
| Take the last record of a listing | [The newest record was deleted, or not listed](bugs/deleted-newest-record-goes-unnoticed.md) |
| Repeat its position in a pointer with a fixed name | [Both were lost together](bugs/lost-record-and-pointer-go-unnoticed.md), which looked like a store of an older release |
| Add a note that the pointers must exist | [A pointer kept its name and lost its bytes](bugs/log-emptied-pointer-hides-a-lost-record.md). The note also lay in the folder that was lost |
| Stop, and ask for `rewrite-record` | [That command trusted the highest position that was left](bugs/ops-rewrite-record-after-lost-pointers-accepts-an-old-disk.md) |

## The rule

An absence counts only with positive evidence.

| Conclusion | Evidence that it needs |
|---|---|
| A listing is complete | It is a well-formed listing, and is not truncated without a next page |
| A key does not exist | The store says so with a reason, or a listing lacks the key too |
| A record is the newest | [A pointer that gives a position](385-what-a-lost-pointer-may-hide.md), or else every voter. For a single replica, only the operator can vouch |
| The only bucket lacks a content, or has deleted it | [The bucket has the required seal](480-an-older-bucket-counts-as-down.md) |

## What it costs

The loss of a pointer alone stops a majority that restarts, until the operator runs `rewrite-record`. A store that goes back to an earlier state as a whole cannot be noticed from disks that are just as old.

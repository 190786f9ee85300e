# A restored cluster checks the contents of its drafts

## What holds today

`restore` stores the list of the staged objects that the restored drafts need. The first replica claims the blob store, and then compares that list with the store. If an object is gone, it refuses to start, and the operator restores again.

## The problem

A restored cluster gets its trunk id, and so its claim, only at its first start. Until then, a running cluster of the same store is the only claimant, and deletes the weeks that have expired for it.

## The options

| Option | Verdict |
|---|---|
| `restore` claims the store | A drill or a repair that is never started would stop the real cluster's garbage collection for good. Release 0.2.0 ignores claims. Not built |
| `restore` gives the drafts' contents permanent keys | They would never expire. Not built |
| Each collection leaves a mark | It cannot tell a collection before the restore from one after it, and release 0.2.0 leaves none. Not built |
| Check the objects at the first start | Built. A purge in that time is handled the same way |

## What is left

No store can call a deletion back. [Entry 370](370-a-collection-marks-its-week.md) deals with a collection that is under way during the first start.

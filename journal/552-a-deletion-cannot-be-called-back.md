# 552. A deletion cannot be called back

## What holds today

No key is needed again once its deletion may have begun. A content that returns gets another key.

## The mistake

Purges and garbage collection checked that nobody needed an object, and then deleted it. But S3 cannot fence a deletion. It can arrive after a pause, or after its sender has given it up.
A key was a content's hash, so the same bytes came back under the key that was being deleted. [A backup lost the chunks of a landed file](bugs/late-deletion-erases-a-returned-chunk.md) that way, although every run succeeded.

## The attempts

| Attempt | What got past it |
|---|---|
| Wait for every node before a purged chunk may return | A backup's late deletion. Such a file also could not land while any node was down |
| [Let each trunk claim its store](bugs/two-clusters-delete-from-one-store.md), and read the claims before a collection | [A restored cluster started between the reading and the deleting](bugs/collection-during-a-first-start-deletes-a-restored-draft.md) |
| [Mark the week before reading the claims](370-a-collection-marks-its-week.md), and let the new cluster copy its drafts out | [A new draft with the same bytes, saved into that week](bugs/late-collection-takes-a-new-drafts-content.md) |

Reading the contents back for longer, or reading the claims before each deletion, only narrows the gap. A process can be paused after any read.

## The rule

The writer avoids the deletion, and does not race it.

- A chunk that returns after a purge gets [a key of a later generation](270-keys-that-are-never-needed-again.md). An erasure deletes only the generations that its own tombstones know.
- A content that is staged in a week which another trunk has collected [also gets its permanent key](391-reopened-weeks.md).

## What it costs

Every reader needs the tombstones to find a returned chunk. The drafts of a reopened week never leave the store.
Claims, marks and reopened weeks exist only because [a restore may share a store](522-no-copying-between-volumes.md) with another trunk.

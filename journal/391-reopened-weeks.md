# 391. A week that another trunk has collected is reopened

## What holds today

A trunk's first start claims the store, and then writes `reopened/WEEK` for each collected week that the trunk will use. A content that is staged in such a week gets its permanent key too.

## The problem

A deletion cannot be called back. So a cluster that is restored from an old backup [could lose a new draft's content](bugs/late-collection-takes-a-new-drafts-content.md) to its predecessor.

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Refuse the restore into that store | Only that store knows the later purges and revocations, so an empty store is less safe |
| Start after the last collected week | Every restored draft would expire at once |
| Shift the weeks of all restored records | The events would change, so the cluster could not continue its backup |
| Give a reopened week other keys | It wastes no space, but every reader, listing and erasure would have to know the mapping |
| Also write the permanent key | Chosen. Readers already look there, and purges erase it |

## What is left

Release 0.2.0 writes no marks and ignores claims, which [entry 442](442-drafts-beside-an-old-release.md) deals with. The marks are found by a listing, so a listing that omits one leaves that week as it was.

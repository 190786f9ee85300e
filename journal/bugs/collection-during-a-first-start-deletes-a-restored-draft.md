# A collection during a first start deleted a restored draft

- **Found by:** a reading of the code of restores.
- **How it showed:** In a test of the blob store with slow deletions, the restored trunk found its draft whole and started. The other trunk's deletion then arrived.
- **Cause:** The collection read the claims once, and left no sign that it was under way.
- **Fix:** Each side writes its intent, and then reads the other's. See [entry 370](../370-a-collection-marks-its-week.md).
- **Cost:** More requests for each collection. The drafts of a backup that is over six weeks behind its store stay there for good.
- **Tests:** `a_trunk_that_first_starts_during_a_collection_is_refused_or_keeps_its_drafts` and `an_announced_trunk_keeps_its_claim_when_a_concurrent_one_overwrites_it`.

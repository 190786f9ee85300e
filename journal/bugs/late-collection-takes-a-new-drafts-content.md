# A late collection by an earlier cluster could take a new draft's content

Tier 1.

- **Found by:** a reading of the code, in [entry 370](../370-a-collection-marks-its-week.md).
- **How it showed:** Only in a test of the store with delayed deletions. A cluster that begins in a week which an earlier cluster of its store is deleting lost a content that both had staged.
  The cluster need not send that content, because a save reuses what it finds in its own week and in the week before. A new cluster on a used store begins in week 0, and had the same fault.
- **Cause:** The new trunk needed keys whose deletion had begun.
- **Fix:** The first start marks each such week as *reopened*, and copies what is left in it. Every put into a reopened week also writes the permanent key. [Entry 391](../391-reopened-weeks.md) has the other options.
- **Cost:** The drafts of those weeks never leave the store. Each process reads one more key for each week into which it stages.
- **Test:** `a_late_collection_takes_no_content_that_a_new_trunk_has_staged_again_or_has_found`.

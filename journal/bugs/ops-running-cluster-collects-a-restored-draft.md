# A running cluster deleted the contents of a restored draft

- **Found by:** a reading of the code of backups.
- **How it showed:** A backup was restored into a running cluster's blob store, and a week expired there before the first start. The restored cluster started with an open draft that had no contents.
- **Cause:** The restored cluster had no claim yet, and its first start looked only for purges.
- **Fix:** That start checks the staged contents, and is refused if one is gone. See [entry 341](../341-a-restored-cluster-checks-its-drafts.md).
- **Cost:** The first start lists the open weeks of staging. The list takes 34 bytes for each object in the blob store.
- **Test:** `a_restored_cluster_never_starts_without_a_draft_that_another_cluster_has_collected`.

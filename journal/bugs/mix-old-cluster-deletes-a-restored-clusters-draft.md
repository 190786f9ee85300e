# A cluster of 0.2.0 deleted a restored cluster's draft

**Tier** 1. **Found by** an independent test of mixed releases.

**How it showed.** A backup was restored into the blob store of a running cluster of 0.2.0. A draft expired in the old cluster, and the restored one lost its content.

**Cause.** Release 0.2.0 deletes old weeks of staging, and reads no claims.

**Fix.** [Beside such a trunk, the contents of drafts get permanent keys too](../442-drafts-beside-an-old-release.md).

**Cost.** Those contents never expire from the store.

**Test.** `a_cluster_of_the_oldest_release_deletes_no_draft_of_one_that_was_restored_beside_it`.

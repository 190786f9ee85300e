# A landed file lost a chunk that had returned after a purge

Tier 1. The independent check found it, in the scenario `purges_under_faults` with seed 9401.

**How it showed.** A file that shares chunks with a purged file was acknowledged. No replica could read it afterwards, and `verify` reported a missing object.

**Cause.** The replicas still retained the purged file's upload. The leader read it back, had no copy to put again, and proposed its release. A new upload of the same chunk entered the log just before that release, which deleted the new row.
Write-behind takes a missing row for a stored object. The run's logs fit this order but do not record releases, so we confirmed it only on the state machine.

**Fix.** A waiver strikes its chunks from every batch, upload and retained batch that is older than the waiver (`returned_chunks.rs`). The mark or release of such a list no longer touches them, however late it comes.

**What failed.** The first fix let a release delete only rows with a marker, and took the marker from a row that returned. It missed the staged contents of drafts, a delayed mark of an older upload, and a new upload that was marked before the old release.
We then planned a release that names the objects which it could not read back. That would have missed a chunk that is read back just before the purge, and released after the waiver.

**Before feature level 6.** Replicas of 0.2.0 apply the old rule, and all replicas must write the same rows. A replica of 0.2.0 can also lead and log the waiver. So no newer replica can end this fault of 0.2.0 before the upgrade is complete.

**Cost.** After the first purge, three more lookups for each content that passes through the replicas, and one row for each waived chunk.

**Test.** `crates/server/state/tests/rule/returned_chunks.rs` tries every order of three marks and three releases among the purge, the waiver and the return, for a land, an upload and a draft. All three tests failed with the first fix.

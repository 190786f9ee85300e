# A landed file lost a chunk that had returned after a purge

Tier 1. The independent check found it, in the scenario `purges_under_faults` with seed 9401.

**How it showed.** A file that shares chunks with a purged file was acknowledged. No replica could read it afterwards, and `verify` reported a missing object.

**Cause.** The replicas still retained the purged file's upload. The leader read it back, had no copy to put again, and proposed its release. A new upload of the same chunk entered the log just before that release, which deleted the new row.
Write-behind takes a missing row for a stored object. The run's logs fit this order but do not record releases, so we confirmed it only on the state machine. By the code, 0.2.0 has the same fault.

**Fix.** A row that returns loses the marker of its earlier batch, and a release deletes only rows with a marker. This holds from feature level 6 on.

**What is left.** The release of a draft's staged contents has the same race within one week.
An independent reading found two more orders. A delayed mark of a second upload from before the purge sets the marker again. And if the new upload is marked just before the old release, it is never read back.
No fix of these was tried. A release that names the objects which it could not read back, and spares them, should end all three.

**Cost.** After the first purge, one more lookup for each content that enters or leaves the replicas.

**Test.** `the_release_of_an_upload_from_before_a_purge_spares_a_chunk_that_has_returned` in `crates/server/state/tests/rule/uploads.rs`, which failed before the fix.

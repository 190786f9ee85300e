# A warm shared node cache refused a small checkout

Tier 2. Cases: `job-warm-cache-refuses-a-small-checkout`.

**How it showed.** After other jobs had cached the same files beside large ones, a checkout of 4,200 bytes failed for want of disk space.

**Cause.** An overlay is charged for the whole of each segment that it reads from, and that refusal ended the checkout.

**Fix.** The refusal now only rules out the overlay, so the command writes plain files.

**Test.** `small_files_that_other_jobs_have_cached_in_large_segments_are_written_plain` in `crates/cli/tests/e2e/containers/mod.rs`. It failed without
the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.

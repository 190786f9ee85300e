# Each retry of a save wrote its contents to a slow blob store again

Tier 3. It has no case.

**How it showed.** The test `a_large_draft_stays_out_of_the_log_until_it_is_submitted` failed once on a loaded machine. With a delayed `fsync`, a replica staged one batch three times, and saves exited 75.

**Cause.** A write that timed out went on in the background, but recorded its objects only at its end. The retry started a second write, which slowed the first.

**Fix.** A retry waits for the writes that are under way. A write records its objects in groups of 256, and a request that times out while they advance tells the client that it has made progress.

**Test.** `a_retried_save_waits_for_the_write_that_is_under_way` in `crates/cli/tests/e2e/garage.rs`. It failed without the fix.

**Attempt to break it.** An independent review read how a retry joins a write that fails or times out, and found nothing.

**Cost.** A large batch syncs a folder store once for each group, and not once in all.

**Today.** [Saves go through the log](../180-drafts-go-through-the-log.md), which replaced this fix and its tests.

# A backup that ran while a loss was accepted joined two histories

Tier 2. It has no case.

**How it showed.** A backup read an event of a draft, the loss took that event, and the backup then saved it. Had it gone on to read later events, those would have come from the other history, and a restore would have failed. By the code, it could also wait for ever for a land or an event that was lost.

**Cause.** The backup compared its history with the cluster's only at its start. Events have no hash chain, and each batch read them from a new feed.

**Fix.** The backup reads the era first, and a quorum confirms it again before each index is saved. The backup also asks every 2 s, so that it does not wait for what was lost. It exits 75 once the era has risen. The next run compares the histories again.

**Test.** `a_backup_that_runs_while_a_loss_is_accepted_fails_and_keeps_nothing_that_was_lost` in `crates/cli/tests/e2e/review/lost_data.rs`, which failed against a binary without the fix.

**Attempt to break it.** An independent review read the fix. A backup that began after the loss could still have read lost lands from [a cache that was cut off](a-cut-off-cache-serves-lost-lands.md), which is fixed.

**Cost.** One more confirmed read for each index, so a backup that loses its quorum now fails. A node of commit a0f6f1e tells no era, so a backup through it is not protected.

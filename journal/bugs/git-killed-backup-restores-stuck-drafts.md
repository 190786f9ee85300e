# An interrupted backup held lands without the events of their drafts

Tier 2. Cases: `git-killed-backup-restores-stuck-drafts`.

**How it showed.** A backup was killed while it copied drafts. In the restored cluster, a draft that had landed was open, and the draft above it could not land.

**Cause.** The index was saved after each batch of lands, and the events of drafts were copied only after the last batch.

**Fix.** The events up to the end of each batch of lands are copied before the index names that batch.

**Test.** `a_backup_that_stops_while_it_copies_drafts_holds_no_land_without_its_event` in `crates/cli/tests/e2e/backups.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the order of the writes, also for overlapping runs, and found nothing.

**Cost.** While the contents of drafts cannot be read because of an outage, the later lands are not backed up either.

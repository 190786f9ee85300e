# A backup could not be restored once a voided check had been requested again

Tier 1. It has no case.

**How it showed.** An independent review found it in [the fix that voids a revoked token's results](approvals-outlive-their-token.md). CI passed a check, its token was revoked, and a submit asked for the check again. Later backups succeeded, but a cluster that was restored from one did not start: "the event 4 of the drafts does not fit those before it".

**Cause.** A restore repeats the events of drafts. A backup records no revocations, so the restore took the second request for a duplicate, and did not repeat its event.

**Fix.** A restore repeats every recorded request for a check.

**Test.** `a_backup_is_restored_although_a_voided_check_was_requested_again` in `crates/cli/tests/e2e/review/evidence.rs`. It failed without the fix.

**Attempt to break it.** An independent review voided and requested one check three times, and continued a backup after each. The backup restored and verified, and the restored cluster could continue it.

**Cost.** The program of a0f6f1e cannot restore such a backup.

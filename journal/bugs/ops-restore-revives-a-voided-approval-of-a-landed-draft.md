# A restore changed the records of drafts

Found by an independent review that compared drafts before and after a restore. Cases: `ops-restore-revives-a-voided-approval-of-a-landed-draft`, `ops-restore-drops-the-result-on-which-the-queue-landed`.

**How it showed.** A landed draft listed an approval that a revocation had voided before the land. Drafts lost their results on candidates, and the reason for their ejection.

**Cause.** A restore repeats the events. But the record also depends on revocations, on the policy and on the queue's entry, which the events do not show.

**Fix.** The backup reads the draft for each event that leaves something open, and stores what stood (`DraftStanding`). The list of voided events now covers results on candidates. We did not add the votes to the event `Landed`, because that would change the log, and would help no draft that has landed already.

**Cost.** One more request for each draft that has landed or was submitted since the last run. The segments that release 0.2.0 has written stay as they are, so only a backup to a new destination has the exact records of older drafts.

**Test.** `a_restore_after_random_requests_gives_equal_drafts` in `crates/cli/tests/e2e/backup_moments.rs`, which is seeded.

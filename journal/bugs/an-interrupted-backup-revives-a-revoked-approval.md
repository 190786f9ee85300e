# An interrupted backup revived a revoked approval

Tier 2. It has no case.

**How it showed.** A stolen token approved a draft, and was revoked. Its owner later blocked the draft with a new token. A backup was interrupted between these two steps, after it had copied an event from after the revocation. In the restored cluster, the draft landed on the revoked approval.

**Cause.** [The list of voided votes](draft-restore-revives-a-revoked-approval.md) leaves out a vote that a later vote has replaced, and the votes on a draft that has landed. That is right only for a backup that holds those later events. But a run also saved its index on the way.

**Fix.** Once the backup holds an event of drafts, a run saves its index only at the end, unless the cluster can never have voided anything. That is known if the cluster counts no revocation, was not restored, and has accepted no loss. An exact list for every earlier moment would need a change of the log, because a replaced vote leaves no trace of having been void.

**Test.** `an_interrupted_backup_does_not_end_between_a_voided_approval_and_the_next_vote` in `crates/cli/tests/e2e/review/evidence.rs` failed without the fix. The steps above were also run on real processes. The draft landed with commit ad0f2c6e, and the fixed backup ended before the draft.

**Attempt to break it.** An independent review paused one run, revoked a token, and replaced the voided approval by a block. It then killed a second run, let the first go on, and restored the backup after each step. It also ran this with a run that overtook the paused one, and with commit ad0f2c6e as the paused run. No backup held both the approval and a land from after the revocation. By reading, it found that a revocation during a run counts only from the next run on. It ran a backup of 8,000 files that was killed after each third of its usual time, and the third run finished. But a backup never advances if no run lasts long enough to read the new history and the copied contents again.

**Cost.** In such a cluster, an interrupted run adds nothing that can be restored, apart from the lands before the first draft. That also holds for a run that fails because the cluster has lost a landed content. The next run reads the history again, but reuses the copied contents. An index that an older program's interrupted run has left stays as it is until a run finishes.

# A backup through an older node lacked the list of voided votes

Tier 2. It has no case.

**How it showed.** A revocation had voided 129 approvals in a cluster of 978f3a5. The present program backed that cluster up and restored it, and all of them counted again.

**Cause.** An older node does not know the call for [the list](draft-restore-revives-a-revoked-approval.md), and the backup then went on without one.

**Fix.** The backup reads every draft that has not landed, and applies the replicas' rule itself. [A backup by an older program](draft-older-program-backs-up-a-voided-approval.md) is refused.

**Test.** `reading_the_drafts_finds_the_voided_events_that_the_replicas_list` in `crates/cli/tests/e2e/review/evidence.rs` checks the search. It has no older node, so it was not seen failing. The steps above were run by hand, and failed before the fix. They now hold, also through a regional cache of a0f6f1e or 978f3a5.

**Attempt to break it.** We ran 430 random votes, checks, saves, rebases and submits on 40 drafts, with five revocations and four backups into one folder. We did that twice with a cluster of 978f3a5, and once with one of a0f6f1e. After each restore, every draft had the same state, votes and results as before.

**Cost.** Each backup through an older node makes one request for each draft that has not landed, and fails if one of them cannot be read.

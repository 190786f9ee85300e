# A restore revived the approvals that a revocation had voided

Tier 2. Cases: `draft-restore-revives-a-revoked-approval`.

**How it showed.** An owner approved a draft, and her token was revoked. After a backup and a restore, the draft landed on that approval.

**Cause.** A restore repeats the events of drafts, and a revocation makes no event.

**Fix.** A backup asks the replicas for the votes and results that are in a draft's events but no longer in its record. It stores their hashes under `voided/`, in a file that never changes, and a restore drops each such vote as it repeats it. A restored cluster finds the same difference, so its own backups keep the list. Drafts that have landed are not searched, because no vote matters for them.

**Test.** `what_a_revocation_has_voided_stays_void_through_two_restores` in `crates/cli/tests/e2e/review/evidence.rs`, which failed against a binary without the fix.

**Attempt to break it.** An independent review read orders of votes, blocks, revocations, backups and losses, and found none that revives a vote. It ran backups of clusters of a0f6f1e and 978f3a5, which have no such call, and they went through. [A backup through such a node lacked the list](a-backup-through-an-older-node-lacks-voided-votes.md).

**Cost.** The protocol has a new call. The first backup after a revocation reads the records of all drafts. [Older programs can neither take nor restore such a backup](draft-older-program-backs-up-a-voided-approval.md).

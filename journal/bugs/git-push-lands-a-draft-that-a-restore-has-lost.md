# A push landed a draft that a restore had lost

Tier 1.

**Found by** a review of the earlier fixes.

**How it showed.** A user committed on top of a fetched draft. The cluster was restored from an older backup, and the push landed both commits.

**Cause.** A draft's commit was recognised by searching the cluster's versions.

**Fix.** [The commit's address names its version.](../397-a-mark-in-a-drafts-commit.md) A draft from release 0.2.0 has no mark, and still lands (`git-push-lands-an-unmarked-draft-that-a-restore-has-lost`).

**Cost.** Git shows an artificial address for a draft's author. If that commit is itself pushed to a branch, the address stays in Git's history.

**Test.** `a_draft_that_a_restore_has_lost_lands_only_as_the_pushers_own`

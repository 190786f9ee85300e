# A push landed a draft whose fetch was not recorded

**Found by** a review of the earlier fixes.

**How it showed.** A commit on top of a fetched draft landed that draft after a restore, after an upgrade (`git-push-lands-a-draft-fetched-before-the-upgrade`), or after a rebase.

**Cause.** Only a record of the fetch led from the commit to the draft.

**Fix.** [The commit's text leads to the draft.](../350-knowing-a-drafts-commit.md)

**Cost.** One call to the replicas for each pushed commit whose author has no address. It reads half an hour's versions.

**Test.** `a_drafts_commit_is_known_after_a_restore_and_after_a_rebase`, `a_push_does_not_land_a_draft_that_was_fetched_before_the_upgrade`

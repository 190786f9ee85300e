# A push landed a draft whose subject Git had removed

Tier 1.

**Found by** reading the code.

**How it showed.** A fetched draft's subject started with `#`. Git removed that line after a conflict in a rebase, and the next push landed the draft.

**Cause.** The search for the version needed the subject.

**Fix.** [The commit's address names its version.](../397-a-mark-in-a-drafts-commit.md) For a draft from release 0.2.0, such a subject is no longer compared.

**Cost.** None beyond that address.

**Test.** `a_draft_is_known_after_a_conflict_has_removed_its_subject`, `a_push_does_not_land_a_draft_that_was_fetched_before_the_upgrade`

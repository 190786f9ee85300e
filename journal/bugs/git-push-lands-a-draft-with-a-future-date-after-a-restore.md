# After a restore, a push landed a draft with a future date

Tier 1.

**Found by** a review of the earlier fixes.

**How it showed.** A draft was saved on a commit from a fast clock. After a restore and a rebase, a push on top of that draft landed it.

**Cause.** The commit's date did not lead to the version, and a backup holds no record of fetches.

**Fix.** [The commit's address names its version.](../397-a-mark-in-a-drafts-commit.md) A draft from release 0.2.0 has no mark, and is still missed.

**Cost.** None beyond that address.

**Test.** `a_draft_with_a_future_date_is_known_after_a_restore_and_a_later_land`

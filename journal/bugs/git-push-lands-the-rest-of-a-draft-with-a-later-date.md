# A withdrawn file landed if its commit had a later date

Tier 1.

**Found by** an independent test of the Git gateway.

**How it showed.** After `git rebase --reset-author-date`, or with a fast clock and a new subject, a withdrawn file landed.

**Cause.** The date alone told a cherry-pick of the land from the rest of the draft. A first fix compared paths, and only beneath the pushed commit.

**Fix.** [A commit of an amended draft may only repeat its land](../427-a-drafts-commit-may-only-repeat-its-land.md).

**Cost.** A cherry-pick of the land that has been edited must be pushed for review, or committed afresh.

**Test.** `a_withdrawn_file_with_a_later_date_lands_only_in_a_new_commit`, `a_withdrawn_line_with_a_later_date_does_not_land`

# A withdrawn file landed if its commit had a later date

Tier 1.

**Found by** an independent test of the Git gateway.

**How it showed.** After `git rebase --reset-author-date`, or with a fast clock and a new subject, a withdrawn file landed beneath another commit.

**Cause.** The date alone told a cherry-pick of the land from the rest of the draft.

**Fix.** A commit beneath the pushed one must also change no path that was taken out of the draft.

**Cost.** To land such a file on purpose, its commit must be pushed alone. The date still decides for the pushed commit itself, and for lines that were taken out of a file that landed.

**Test.** `a_withdrawn_file_with_a_later_date_lands_only_if_its_commit_is_pushed_alone`

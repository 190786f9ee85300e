# A plain push landed a backed-out draft again

Tier 1.

**Found by** an independent test of the Git gateway and of imports.

**How it showed.** The server merged and landed a draft, which was then backed out. A pull kept its commit, and `git push` landed it.

**Cause.** The pushed commit counted as named by the user, although a plain push names nothing.

**Fix.** The pushed commit is judged like those beneath it.

**Cost.** To land it again on purpose takes `git commit --amend --reset-author`, or a push for review.

**Test.** `a_draft_that_was_merged_and_backed_out_does_not_land_again_after_a_pull`

# The second try of a reverted draft was refused

Tier 3.

**Found by** an independent test of the Git gateway and of imports.

**How it showed.** The cherry-pick of a reverted land, with a fix on top, was refused as the rest of its draft.

**Cause.** The check looked only at the change id, which the land has too.

**Fix.** A commit that only shares the change id passes unless its date is before the land.

**Cost.** None.

**Test.** `the_land_of_an_amended_and_reverted_draft_is_reviewed_again_beneath_a_fix`

# A draft could not leave a lower draft that only changed a mode

Tier 4.

**Found by** an independent test of the Git gateway.

**How it showed.** The lower of two commits made a script executable, and the upper edited it. The upper alone was refused for holding the lower one's changes.

**Cause.** An edit without changed lines counted as doubt, which refuses the push.

**Fix.** If the lower draft keeps the content, only the modes are compared.

**Cost.** None.

**Test.** `a_draft_leaves_a_lower_draft_that_only_changes_a_mode`

# The diff of two versions showed a revert that was not there

**Found by** an independent test of reviews.

**How it showed.** A rebase left out a change that had landed separately. `draft diff --from` and the review page showed that change as undone.

**Cause.** A path that only the older version changes was compared with the older version's base.

**Fix.** Both read that path in the newer version.

**Cost.** One more manifest.

**Test.** `a_change_that_a_rebase_finds_landed_is_not_shown_as_reverted`

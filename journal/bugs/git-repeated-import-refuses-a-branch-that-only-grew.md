# A repeated import left out a branch after a fast-forward

Tier 3.

**Found by** an independent test of the operator's tools.

**How it showed.** A branch was fast-forwarded along `main`, or `main` along a branch. Each later import left that branch out as another history.

**Cause.** The import computed the branch's base anew, against the longer trunk.

**Fix.** A branch that exists keeps its base, and gets all first parents after it.

**Cost.** Such a branch has lands of its own for commits that the trunk has too.

**Test.** `a_repeated_import_follows_branches_after_fast_forwards`

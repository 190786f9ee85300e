# A cut-off cache refused a stacked version that it held

**Found by** an independent test of the fixes to rights, sign-in and drafts.

**How it showed.** Without replicas, a cache that held trunk 3 and the stacked version d2 answered 503 for `3+d2`.

**Cause.** Only a replica could tell whether a parent had landed by a number.

**Fix.** An overlay names its parents' change ids. A cache goes on using it for as long as its own recent lands hold none of them.

**Cost.** A cache still needs a replica once after each parent's land, and once if the version's base is older than the lands that it holds.

**Test.** `a_cache_without_replicas_lays_a_stacked_version_over_another_number_that_it_holds`.

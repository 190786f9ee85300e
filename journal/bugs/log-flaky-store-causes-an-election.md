# A blob store that failed at random caused an election

Tier 4, and never released. The simulation found it, after another change had shifted its timing.

**How it showed.** With a store that fails two requests in five, the leader handed over although no replica could do better.

**Cause.** The leader and its possible heirs each had one attempt at a probe, so three unlucky rounds were enough.

**Fix.** The leader counts as unable to store only if six attempts in a row fail.

**Test.** `a_fault_that_all_replicas_share_causes_no_election` in `tools/simulation`, which failed before the fix.

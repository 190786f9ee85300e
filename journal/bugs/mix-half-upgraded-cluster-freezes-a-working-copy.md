# A land that a half-upgraded cluster could not judge froze its working copy

Tier 3. Cases: `mix-half-upgraded-cluster-freezes-a-working-copy`.

**How it showed.** One replica was still on the oldest supported version, and `land --unchanged` was refused. `commit`, `pull` and a plain `land` then all failed until the upgrade ended.

**Cause.** The refusal is retryable, because another copy of the request may land once the feature level rises. So the land stayed unanswered, and each command resent it with its conditions.

**Fix.** If a land has `unchanged` paths or `POLICY` files, the client first makes a call that needs the same feature level and changes nothing. It records the land only if that call succeeds. The level never falls, so the working copy remembers a success.

**Test.** `a_land_that_a_half_upgraded_cluster_cannot_judge_does_not_freeze_the_stack` in `crates/client/working-copy/tests/working_copy/interruptions.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** The first such land of a working copy takes one more round trip.

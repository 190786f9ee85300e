# A power cut left a volatile checkout without its state

Tier 3. Cases: `wc-power-cut-empties-a-volatile-checkout`.

**How it showed.** The power failed just after `checkout --method volatile`. Every command then refused the folder, although it held a file that the user had synced.

**Cause.** That method did not sync the state, even when it wrote plain files, whose syncs do count.

**Fix.** Every method syncs the state and its folders before `checkout` returns. For an overlay, they are synced beneath the mount, where `volatile` has no effect.

**Test.** `a_volatile_checkout_keeps_its_state_through_a_power_cut` in `crates/cli/tests/e2e/working_copy/power.rs`. It failed with the binary of 978f3a5. The test of the message about an empty state relied on this bug, and now empties the state itself.

**Attempt to break it.** Read the change and ran its test, and found nothing. The changed test still expects the same message and the same refusal, for a state that is as empty as before.

**Cost.** A volatile checkout waits for four syncs, or eight for an overlay, which slows every CI job that uses the method. The time was not measured.

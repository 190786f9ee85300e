# A power cut just after a checkout could empty its state

Tier 2. Cases: none.

**How it showed.** The documents admitted it. Every command then refused the folder, and the advised `release --force` deleted edits that had been synced.

**Cause.** The node cache synced the state only after `checkout` had returned.

**Fix.** `checkout` syncs the state and its folders before it returns.

**Test.** `a_checkout_has_its_state_on_the_disk_when_it_returns` in `crates/cli/tests/e2e/working_copy/power.rs`. It failed without the fix.

**Attempt to break it.** An independent review cut the power after `checkout --method volatile`, whose state was then empty ([fixed too](wc-power-cut-empties-a-volatile-checkout.md)).

**Cost.** `checkout` waits for four syncs, or eight for an overlay. The time was not measured.

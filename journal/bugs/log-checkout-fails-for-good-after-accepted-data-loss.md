# After accepted data loss, a machine that had seen a lost number was told to try again for ever

Tier 3. Cases: `log-checkout-fails-for-good-after-accepted-data-loss`.

**How it showed.** On the healthy cluster, every `checkout` on such a machine exited 75 with "this cache has seen trunk 1, not 4".

**Cause.** The client sends the highest number that the machine has seen as the minimum. It took every node below that number for one that lags.

**Fix.** When the nodes stay below that number, the client asks a majority for the head. If that is lower too, the command fails with `wrong_trunk` and names the remedy. We first let the machine's number fall by itself, and undid that. A lone replica whose disk went back also confirms a lower head, and the client must not accept such a loss silently.

**Test.** `a_machine_that_saw_a_lost_land_is_told_how_to_go_on` in `crates/cli/tests/e2e/working_copy/lost_lands.rs`. Without the fix, its checkout exited 75.

**Attempt to break it.** An independent review read the fix. The machine [still needed help](log-checkout-needs-help-after-accepted-data-loss.md), which is fixed, and that fix has replaced this test.

**Cost.** Somebody must still delete `heads` on each such machine, or wait until the trunk has passed the lost number. Without a majority, a command whose nodes lag behind the machine takes a few seconds longer to fail.

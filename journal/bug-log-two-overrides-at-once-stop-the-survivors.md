# Two overrides at once left the survivors without a leader (open)

Tier 3. Cases: `log-two-overrides-at-once-stop-the-survivors`.

**How it showed.** Two requests to accept a loss reached the two survivors of five replicas at the same moment. One got 200 and the other 503, and nothing landed for 30 s. On a busy machine, 10 of 32 runs of the case showed this, each within 40 tries. A third request ended the stall every time, and no run of the earlier case gave one number to two lands.

**Cause.** The first override makes one survivor the sole voter. The second surveys it before it has a leader, finds that it is a majority by itself, and claims the next era. The logs show that much. From reading `begin_era_with_majority` in `crates/server/consensus/src/guard/forced.rs`, the second override then stops the replicas, finds that the log has changed since its survey, and gives up without letting them go on.

**Fix.** None has been tried. An override that has stopped the replicas could survey them again, instead of returning.

**Test.** The case shows the bug, and is expected to fail. It is a race.

**Attempt to break it.** There is no fix to break.

**Cost.** None.

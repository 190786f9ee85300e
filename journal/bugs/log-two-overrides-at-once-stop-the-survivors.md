# Two overrides at once left the survivors without a leader

Tier 3. Cases: `log-two-overrides-at-once-stop-the-survivors`.

**How it showed.** Two requests to accept a loss reached the two survivors of five replicas at the same moment. One got 200 and the other 503, and nothing landed for 30 s. On a busy machine, 10 of 32 runs of the case showed this, each within 40 tries. A third request ended the stall every time.

**Cause.** The first override made one survivor the sole voter. The second surveyed that survivor just before its election, found that it was a majority by itself, and stopped it just after the election. The new leader had written an entry by then. So `begin_era_with_majority` in `crates/server/consensus/src/guard/forced.rs` found a changed log, and gave up without letting the replicas go on.

**Fix.** An override that fails after it may have stopped a replica starts over by itself, for at most four attempts in all. Each attempt makes every check that a new request would make, so it is refused if there is a leader by then. A later attempt never makes a sole voter, because a replica that has just answered is not switched off. The wait for a replica to stop also ends at once if that replica has begun to rebuild itself. An override whose caller hangs up must still be repeated.

**Test.** `an_override_does_not_leave_the_survivor_of_another_stopped` in `tools/simulation/tests/simulation/overrides.rs` failed without the fix. `an_override_that_starts_over_does_not_give_up_its_majority` failed with a first version of the fix, which could make a sole voter. Another 900 simulated pairs of overrides, up to 400 ms apart and with slow disks and links, all left the cluster taking lands.

**Attempt to break it.** An independent review ran real processes, and killed or paused the replica with the best log just after the survey. [A later attempt went on without that replica](an-override-that-starts-over-gives-up-a-replica-that-answered.md), which is fixed. With that fix, it ran 515 simulated clusters of three and five, with one or two overrides that met power cuts, pauses, partitions and a returning replica. None lost a land or gave one number to two lands. The change to `two_overrides_at_once` only moves its first steps into a function.

**Cost.** An override that starts over answers 1.2 s later for each further attempt, and uses another era.

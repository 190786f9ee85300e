# One slow answer made `cluster restart` refuse a healthy cluster

Tier 3. It has no case.

**How it showed.** `a_rolling_restart_under_load_fails_no_land_or_job` failed in 8 of 9 runs at a load average of 500. A healthy replica that is paused for 2 s makes the command exit 75, and say that too few replicas are ready.

**Cause.** `cluster restart` and `cluster replace-replica` asked each replica once whether it was ready, and gave it 1 s for a new connection and a quorum read.

**Fix.** The commands ask all replicas at once, and repeat that for up to 10 s. They go on once enough replicas are ready in the same round.

**Test.** `a_restart_waits_for_a_replica_that_is_slow_to_answer` in `crates/cli/tests/e2e/operations.rs`. It failed with a single round of probes. The load had fallen by then, so we have not seen the first test pass at a load of 500.

**Attempt to break it.** We ran `cluster restart` with one of three replicas paused. It refused after 11 s if the replica stayed paused, and succeeded if the replica woke after 4 s. We read that it still needs as many ready replicas as before, and all in one round. We found no fault.

**Cost.** If too few replicas are ready, the refusal comes after 10 s.

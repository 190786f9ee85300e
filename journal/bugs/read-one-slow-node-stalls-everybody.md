# One slow node stalled everybody

**How it showed.** With one follower whose syncs took 2 s, checkouts took up to 10 s. A cache or a leader that ran for 10 ms in every 300 ms slowed every land. A blob store that took 4 s failed most cold reads.

**Why.** A node counted as either alive or dead, and a slow one answered its probes. The store's circuit breaker had a fixed limit of 3 s.

**The fix** is in [journal 153](../153-slow-machines.md). The tests are `a_replica_with_a_stuck_disk_is_overtaken_and_then_avoided`, `slow_and_lost::` and `a_slow_store_is_used_and_a_silent_one_is_not_waited_for`.

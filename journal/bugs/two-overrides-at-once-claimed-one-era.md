# Two runs of `accept-data-loss` at once could give two survivors the same era

Tier 2. It has no case.

**How it showed.** It was found by reading. Two runs that reach the same replicas [choose the same survivor](log-two-overrides-at-once-split-the-trunk.md). Two runs that reach different replicas do not, and in a test both survivors then got era 2. They could lead in the same term, so neither would give way when they met.

**Cause.** Each run listed `eras/` in the blob store, found the next era free, and then stored it. Nothing checked for a run in between.

**Fix.** A run first stores a claim that is named after the era and its survivor, and then lists the claims. If it sees another survivor's claim on that era, it fails with a retryable error, and its next attempt takes a later era. Of two runs, the one that stored its claim second always sees both.

Two runs that cannot reach each other's survivor can still both succeed, in different eras. That is what the command is for: each run gives up whatever the replicas out of its reach hold. No run can tell such a replica from a dead one, so [the guide](../../docs/guides/backups.md#continue-with-the-survivors) has the operator switch them off first. When the two survivors meet, the one of the earlier era is rebuilt.

**Test.** `overrides_at_once_share_an_era_only_if_they_have_the_same_survivor` in `crates/server/replica/src/service/eras.rs`. It failed with the second listing switched off.

**Attempt to break it.** A review read each order of two claims, and found none that gives two survivors one era while listings are current. It ran the test 10 times, and `log-two-overrides-at-once-split-the-trunk` held in 40 tries.

**Cost.** The command makes one more put and one more listing. A replica at 978f3a5 skips the claims and stores none, so the race remains if one of the two runs is sent to such a replica.

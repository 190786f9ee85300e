# A replica whose disk filled during a request said that an acknowledged base does not exist

Tier 2. Cases: `runs-full-disk-makes-a-valid-base-unknown`.

**How it showed.** A submit on the acknowledged land 2 got the final error "the base 2 does not exist yet, as the head is 0". The simulation's seeds 1005627, 1006041 and 1006169 showed the same error.

**Cause.** A request confirmed the head once, and trusted that for the rest of its work. When the disk filled meanwhile, the replica reopened its state at the last flush, so the request read an older state. Every "not found" that followed a confirmation had this gap.

**Fix.** The state counts how often it is opened or replaced. Every request compares the count at its start and at its end, and answers `unavailable` if the count has changed. Streams of objects and waiting submits make the same check.

**Test.** `a_base_is_not_refused_by_a_state_that_went_back_during_the_land` in `tools/simulation/tests/simulation/disks.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and found nothing.

**Cost.** A request that is under way while its replica installs a snapshot must be retried too.

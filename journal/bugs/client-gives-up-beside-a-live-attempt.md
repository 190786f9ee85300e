# A client gave up while a live node was still working on its land

Tier 3.

**How it showed.** `a_regional_cache_that_is_cut_one_way_fails_no_land_and_no_job` failed once on an overloaded machine. With six copies of the test on one busy core, 11 of 12 runs failed.

**Cause.** The healthy cache was slow, so the client also sent the land to the cache that was cut off. When the 3 s for new attempts had passed, the client looked only at the newest attempt's node, found it down, and dropped both attempts.
A trace showed `busy=[true, true] newest=1 health=[Good, Down]`. After the deadline, one missed probe of 250 ms also ended a call. A cache that forwards lands then failed all its older ones at once.

**Fix.** After the deadline, a call waits for any attempt whose node is not down, or has sent something within half of the deadline.

**Test.** `a_slow_attempt_at_a_live_node_outlasts_a_later_one_at_a_silent_node`. Five copies of the first test on one busy core still fail. Both caches are then silent for seconds, with no cut at all, so a retryable error is right.

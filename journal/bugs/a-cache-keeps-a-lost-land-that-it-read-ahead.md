# After an accepted loss, a regional cache or a Git gateway gave a lost land to a fresh read

Tier 2. It has no case.

**How it showed.** A cache was paused while land 2 was lost and another land took its number. When it continued, `/v1/file/head/a` gave the lost text in one of two runs, although the replicas had just confirmed the head. If the cache had fetched the view of land 2 ahead of its feed, it gave the lost text until its next restart. A paused Git gateway likewise offered the lost commit under the new URL.

**Cause.** A confirmed head is only a number. Both nodes found a reused number by comparing the newest land of their feed, which can happen after that answer. It never happens for a view or a checkpoint beyond the feed's newest land.

**Fix.** Every answer of a replica names its era. One run of a cache now serves one era, and the cache starts afresh as soon as any answer or the feed names a later one. A gateway that gets a confirmed head in a later era first compares its newest land with the trunk's, so it keeps its database if it holds no lost land.

**Test.** `a_cache_forgets_a_lost_land_that_it_has_read_ahead_of_its_feed` in `crates/cli/tests/e2e/review/lost_data.rs`, and `a_fetch_gets_no_lost_land_although_the_feed_has_not_yet_brought_its_successor` in `crates/cli/tests/e2e/git_gateway/node.rs`. Both got the lost land from a binary without the fix.

**Attempt to break it.** A review ran `accept-data-loss` behind a cache, which restarted once and then gave the new head. It read that the era in an answer and the era in the feed come from the same mark, so a cache cannot restart for ever. Both tests passed at least 10 times. It found nothing.

**Cost.** After an accepted loss, every regional cache restarts once, even if it holds no lost land. It keeps its disk. A gateway makes one more read. Replicas of an older version name no era in their answers, so with them a fresh read can still race the feed.

# A backup through an upgraded gateway and an older cache was refused

Tier 3. It has no case.

**How it showed.** The drafts held a voided vote or a renewal. An upgraded Git gateway read from a regional cache of an older version. `backup` with the gateway's URL failed with "an older node cannot pass on the feed of drafts to a backup".

**Cause.** The gateway turned the backup's [cursor](draft-older-cache-is-refused-the-feed-of-drafts.md) into a plain number before it asked the cache. The replica saw an older caller without a cursor, and so answered each call with a new cursor and no events.

**Fix.** A node that gets a cursor in answer to such a call asks again with its caller's cursor. Both calls have the same request id, so that cursor is valid, and it still says whether the reader is a backup.

**Test.** `a_backup_gets_a_renewal_from_a_gateway_that_reads_through_an_older_cache` in `crates/server/http/tests/server/versions.rs`. We saw it fail before we made the fix. We also ran a real gateway in front of a cache of a0f6f1e, with a voided vote and with a renewal. The present `backup` made a backup of format 4, and those of 978f3a5 and ad0f2c6e were still refused.

**Attempt to break it.** We ran first and later backups through an upgraded gateway in front of caches of a0f6f1e, 978f3a5 and ad0f2c6e, with older and with upgraded replicas. Each succeeded, and had the list of voided votes if there was one. With a voided vote, the programs of a0f6f1e and 978f3a5 were still refused through the gateway in front of a cache of a0f6f1e. We ran no renewal, and found no bug.

**Cost.** None.

# An older cache stopped serving the feed of drafts during an upgrade

Tier 3. Cases: `draft-older-cache-is-refused-the-feed-of-drafts`.

**How it showed.** We upgraded the replicas of clusters of 978f3a5 and a0f6f1e before their regional cache and Git gateway. Once a revocation had voided a vote, a watch of drafts through either older node ended with `unsupported`, so a CI runner would get no requests. Any backup through the older cache failed too. That broke the promise that machines can be [upgraded in any order](../../docs/guides/upgrades.md).

**Cause.** [Upgraded nodes refused the feed to older programs](draft-older-program-backs-up-a-voided-approval.md), whose backups would revive the vote. An older node sends the same call for a watch as for a backup, so both were refused.

**Fix.** The calls differ in their request id, which an older node passes on. All calls of one watch share an id, and each call of an older backup has a new one. So a node first answers an older caller with no events, and with a cursor in place of the next event's number (`DraftFeedCursor`). The cursor is that number, masked with a hash of the request id. A watch sends it back under the same id, and gets its events. An older backup sends it back under another id, and is refused. No node remembers anything, so the two calls may reach different replicas. The present `backup` sends both calls under one id. An older cache would turn a renewal into a save, so a backup's batch ends at a renewal, and repeats its week in a field that the cache keeps. The refusal has the code `invalid`. After `unsupported`, the caller would try an older replica, and wait there for the event with the cursor's number.

**Test.** `an_older_cache_still_gets_the_feed_of_drafts_after_a_revocation_has_voided_a_vote` in `crates/cli/tests/e2e/review/evidence.rs`, and the end of `a_version_that_is_saved_again_each_week_keeps_its_review_and_its_contents_even_in_a_backup` in `waiting.rs` beside it. Both failed with the binary from before the fix. The tests of the older backup's refusal now follow the cursor as that program does. We also ran caches and programs of a0f6f1e and 978f3a5 beside three upgraded replicas, with a voided vote, with renewals, and with both. A watch through the older cache missed and repeated no event while a replica was killed. First and later backups by the older programs were refused through both caches and at a replica. The present program's backup through the older cache restored the same events and needs.

**Attempt to break it.** We ran the `backup` of a0f6f1e, 978f3a5, ad0f2c6e and the present code through a regional cache of each of those versions, and through an upgraded Git gateway. We did so with a voided vote, with a renewal, and with a voided vote beside one replica of ad0f2c6e. We also ran the backups of 978f3a5 and the present code through a gateway of each older version. The two oldest programs were always refused. Each backup through a cache that exited 0 had format 4, and had the list of voided votes if there was one. Watches through all these nodes missed and repeated no event while each replica was killed in turn. We found two bugs: [a backup ignored a refusal of its search for voided votes](draft-backup-ignores-a-refused-search-for-voided-votes.md), which is older than this fix, and [a backup through an upgraded gateway and an older cache was refused](draft-backup-through-a-gateway-and-an-older-cache-is-refused.md). We read that a replica of a0f6f1e gives a cursor back unchanged, so it causes no gap. After an accepted loss of data, an older replica's answer to a cursor lacks the previous event's time, so a watch may end with `wrong_trunk` although it has missed nothing. We did not run that. We read the replaced assertions in `evidence.rs`, and they are as strict as before: they still demand a final refusal before any event is served.

**Cost.** While the drafts hold a voided vote, or at a renewal, an older node needs two calls for each batch. If its second call reaches an older replica, the watch pauses without a gap until a call reaches an upgraded one. The `backup` of ad0f2c6e is still refused through an older node, and no longer tries its other nodes then. The `verify` of 978f3a5 or earlier reads the feed as its `backup` does, so it is still refused, and still lists that refusal as damage. A proxy that gave all calls of an older backup one request id would let that backup through.

# A backup went on after its search for voided votes was refused

Tier 2. It has no case.

**How it showed.** An owner approved a draft, and her token was revoked. We took a backup through a regional cache of 978f3a5, in front of a replica of ad0f2c6e, while another draft was being saved. The replica refused the backup's search for voided votes. A relay then sent the backup's calls to an upgraded cache. The backup exited 0 without the list of voided votes, and the approval counted again after a restore. The `backup` of ad0f2c6e does the same.

**Cause.** Through an older cache, a backup [searches the drafts for voided votes](draft-restore-revives-a-revoked-approval.md). It took any `unsupported` from that search to mean that the node knows no drafts, and relied on a second refusal when it came to read the events. That refusal does not come if a node has been upgraded in between, or if a Git gateway has moved to another cache.

**Fix.** The backup skips the search only if the cluster has no event of any draft. Any refusal of the search ends the backup.

**Test.** `a_backup_through_a_cache_that_is_upgraded_meanwhile_does_not_leave_out_a_voided_vote` in `crates/cli/tests/e2e/upgrades/rolling.rs`. We saw it fail before we made the fix. Its older cache knows no drafts at all. We also repeated the steps above by hand, and the backup now exits 1.

**Attempt to break it.** We ran first and later backups against whole clusters of a0f6f1e, 978f3a5, ad0f2c6e and the oldest supported version. Each had no drafts at first, and then a revoked approval if it knew drafts. We upgraded each cluster in two orders, and ran the backups at each stage through the cache, the gateway if there was one, and two replicas. Every backup had the list of voided votes if there was one. Only the backup through a cache that knows no drafts was refused once the replicas held a draft, as it must be. We found no bug.

**Cost.** A backup through an older cache makes one more call. If a node is upgraded at that moment, the backup may have to be run again. A backup that lacks the list gets it from its next complete run.

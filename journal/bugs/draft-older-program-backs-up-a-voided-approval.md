# A backup by an older program revived a voided approval

Tier 2. Cases: `draft-older-program-backs-up-a-voided-approval`, `draft-older-program-restores-its-own-backup-of-a-renewal`.

**How it showed.** An owner approved a draft, and her token was revoked. The program of a0f6f1e took a backup. After a restore, the approval counted again. That program also backed up and restored a renewed draft with exit code 0, and its replica could not start from the result.

**Cause.** That program does not ask for [the list of voided votes](draft-restore-revives-a-revoked-approval.md), and ignores it in a restore. It takes a renewal for a second save of one version.

**Fix.** The call for events says whether its caller knows both. A node refuses any other caller a batch with a renewal, and every batch while an unlanded draft has a voided vote or result. Every backup of drafts reads a batch, even if it adds nothing. The call for the feed's end is never refused, because a0f6f1e would then go on without the drafts. A backup with a list of voided votes has format 4, which older programs refuse. A replica remembers a search that found nothing until the next revocation.

**Test.** `older_programs_can_neither_take_nor_restore_a_backup_of_a_voided_vote` in `crates/cli/tests/e2e/review/evidence.rs`, and the end of `a_version_that_is_saved_again_each_week_keeps_its_review_and_its_contents_even_in_a_backup` in `waiting.rs` beside it. Both failed with the binary from before the fix.

**Attempt to break it.** We ran rolling upgrades from 978f3a5 and a0f6f1e with a voided vote. Both older programs were refused a backup, directly and through their own cache. No older node stalled or stopped serving drafts or the trunk, but [watches of drafts through them ended](draft-older-cache-is-refused-the-feed-of-drafts.md). We read that a remembered search cannot miss a vote, because only a revocation voids one. A review of the backups ran the programs of a0f6f1e and 978f3a5 through a cache and straight at a replica. Both backed up after an unrelated revocation, and both were refused once a vote was void. Both refused to restore their own backup after the present program had extended it.

**Cost.** This paragraph describes commit ad0f2c6e. [A later fix](draft-older-cache-is-refused-the-feed-of-drafts.md) lets watches and the present `backup` through an older node. The call has a new optional field. An older program's `backup` and `verify` fail with `unsupported` from then on. An older regional cache or Git gateway sends the same call for a backup as for a watch of drafts, so both fail through that node until it is upgraded. A watch misses no event, and upgrading those nodes first avoids the pause. Refusing only at upgraded caches would spare the watches, but would let a wrong backup through an older cache or straight from a replica. A backup that an older program has taken of older replicas stays as it is, until the present program extends it.

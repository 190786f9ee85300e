# A backup through an old regional cache left out the drafts

Tier 1. Cases: `mix-backup-through-an-old-cache-leaves-out-the-drafts`.

**How it showed.** With new replicas behind an old cache, `backup` exited 0, and the restored cluster had no draft.

**Cause.** The answer `unsupported` from any node was taken to mean that the cluster has no drafts.

**Fix.** After that answer, the backup asks the replicas directly. It goes on only if a replica has no drafts, or is too old for them and reaches a quorum. Otherwise it fails, and advises naming the replicas.

**Test.** `a_backup_through_an_old_cache_does_not_leave_out_the_drafts` in `crates/cli/tests/e2e/upgrades/rolling.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** A backup through a cache that is too old for drafts must be able to reach a replica.

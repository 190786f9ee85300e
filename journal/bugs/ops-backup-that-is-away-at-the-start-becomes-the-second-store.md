# A backup that was mounted late became the second store

Tier 3.

**Who found it.** An independent test of [the check at a replica's start](a-backup-is-accepted-as-the-second-store.md).

**How it showed.** `[second_store]` named a backup whose volume was mounted after the replicas had started. The cluster wrote lands into it.

**Cause.** The check ran only at the start, and took no answer for no backup.

**Fix.** A node writes nothing to its second store until that store has shown once that it holds no backup. Until then the store counts as taking no writes, and the node logs why.

**Cost.** One read before a node's first write.

**Test.** `nothing_is_written_into_a_second_store_that_holds_a_backup` in `crates/core/store/src/blob/pair.rs`. It failed before the fix.

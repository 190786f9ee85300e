# Damage that compaction found first was taken for a full disk, and never repaired

Tier 3. Cases: `log-damage-found-by-compaction-is-never-repaired`.

**How it showed.** After one flipped bit, a replica left the cluster 39 times asking "is the disk full?", and was never rebuilt.

**Cause.** When its compaction meets a bad checksum, `fjall` only marks the database as failed, exactly as after a write to a full disk. The replica reopened the state, and compaction failed again.

**Fix.** After a failure that does not name a full disk, the replica reads every row before it uses the state again. A bad checksum then arrives as damage, and the replica is rebuilt. A full disk still never counts as damage.

**Test.** `after_a_failure_without_a_cause_a_damaged_block_is_found` in `crates/server/replica/src/state/tests.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix. The scan reads no dead values in the files of large values, so it would miss damage there. That was not tried.

**Cost.** Such a replica returns later, by the time that it takes to read its whole state. The engine often hides the cause of a failed write, so this also happens after a full disk.

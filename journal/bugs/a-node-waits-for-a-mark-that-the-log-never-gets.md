# After a recovery with mixed versions, a node could refuse every request until it restarted

Tier 3. It has no case.

**How it showed.** It was found by reading. After an accepted loss, a new replica stores the mark of the loss in the blob store, and then proposes it. A replica at 978f3a5 may finish the recovery meanwhile, without that mark. If the new replica's proposal then fails, nobody repeats it. A node that later read the mark in the blob store answered 503 from then on.

**Cause.** A node that knew of a loss from the blob store waited for the same mark in its log.

**Fix.** The node compares eras instead. Its log has followed a loss if it has that loss's mark, or the mark of the finished recovery, which every version since 978f3a5 writes.

**Test.** `a_node_serves_again_once_its_log_has_either_mark_of_a_loss` in `crates/server/repo/src/revocation_lease.rs`. It failed with the mark of the recovery ignored. The race itself was not run with real processes.

**Attempt to break it.** A review read the fix, and ran `accept-data-loss` with one replica of three at 978f3a5 or a0f6f1e. Lands went on. It did not provoke the race.

**Cost.** None.

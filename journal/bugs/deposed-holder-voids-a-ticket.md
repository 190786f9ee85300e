# A holder that led for a moment voided the ticket of a clean stop

Tier 3.

**Who found it.** The simulation, after another change had shifted its timing.

**How it showed.** Beside two dead replicas of five, a third stopped cleanly during an election. A holder won that election, and was deposed at once. The stopped replica could not rejoin.

**Cause.** A holder with a newer entry confirmed a ticket only in the same term, even if the entry was its own.

**Fix.** A holder that won the ticket's term confirms for as long as it has no entry of a later term. It would have dropped the ticket for a marker of its own, and has taken no other leader's marker.

**Cost.** None.

**Test.** `a_replica_that_is_stopped_soon_after_a_stall_rejoins` failed before the fix. It meets this race only with some timings.

# A leader whose disk hung only on reads kept the lead

Tier 3.

**Who found it.** It was suspected from the code, and then shown in the simulation.

**How it showed.** A follower needed entries that the leader had only on its disk, and never caught up. Lands went on, but one more failure would have stopped them.

**Cause.** The leader tested only writes.

**Fix.** A leader with a read of the log that has taken over 5 s hands over to a replica that can do all of a leader's work.

**Cost.** None. While the blob store is down for all, no replica counts as better, and the lead stays.

**Test.** `a_leader_that_cannot_read_what_a_follower_lacks_is_replaced` in the simulation. It failed before the fix.

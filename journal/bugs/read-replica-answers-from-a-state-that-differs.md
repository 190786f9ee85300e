# A replica whose state differed from the others' gave wrong answers until the next comparison

Tier 2. Cases: `read-replica-answers-from-a-state-that-differs`.

**How it showed.** One bit of the newest changeset's id was flipped in a follower's memory. The follower gave that wrong id, and computed another id for the next land than the leader did.

**Cause.** A replica answers from its own state at once. The replicas compare a digest of their writes only every 2 s. Damage on disk is caught by checksums, so the state differs only through a fault in memory or a bug in applying the log.

**Fix.** None was kept. We built one that gave out no trunk number until a majority had confirmed this replica's digest at or after that number. It covered reads, the feed and the answer to a land, and committed a marker for each comparison. With it, the follower no longer gave a wrong id for the next land. But:

- The follower still gave the flipped id of the earlier land, because the digests had agreed before the bit flipped.
- A replica without a majority refused to read a land that it had applied 0.3 s earlier. It is promised to serve such a land.
- A failover took 1.1 s, so `a_silently_cut_off_leader_is_replaced_within_a_second` failed.
- The median land took 28 ms instead of 15 ms, in one run of a debug build on a busy machine.

The first point holds for every check inside one replica, since memory can go wrong between the check and the answer. Only a client that compares the answers of a majority could be sure, and it could read nothing without a majority.

**Test.** `a_replica_whose_state_differs_stops_answering_and_is_repaired` in `tools/simulation/tests/simulation/disks.rs` shows that the replica stops in the end.

**Attempt to break it.** An independent review ran the case, which showed the bug, and checked the argument. It holds: the case flips every copy of the value, and could do so after any check. The review weighed three other fixes. Computing a changeset's id again for each answer would pass the case, but would not cover a flipped path, vote or revocation. Comparing memory with the disk in the background would only shorten the time. Sending every read to a majority breaks P33, and the node that compares the answers has memory too. The review also found that the 2 s are no bound. The digests cover only writes, so a wrong value that no land uses is never noticed, and lasts until it leaves the replica's memory. Memory with error correction is the usual defence.

**Cost.** None.

**Closed in 0.2.0** by a decision, with no change to the code. Memory that corrects its errors is [an assumption](../../docs/design/promises.md), and the comparison of states stays.

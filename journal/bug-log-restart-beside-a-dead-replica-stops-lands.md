# With one replica dead, the restart of a second stops lands although a majority is up (open)

Tier 3. Cases: `log-restart-beside-a-dead-replica-stops-lands`.

**How it showed.** With one replica of three dead and a second restarted, nothing lands until the dead one returns or an operator acts.

**Cause.** A replica that starts cannot know whether its disk is an older copy. It waits for a leader that can commit without it, or for an answer from every replica.

**Fix.** None. After a crash, no protocol among the replicas can do better. Take the replicas A, B and C. In one run, C dies, and B crashes and restarts with its disk intact. In another run, A is cut off, and B and C elect a leader and acknowledge land N. Then C dies, and B restarts on a copy of its disk from the moment of the cut. A and B have the same disks and have seen the same messages in both runs. So if they go on in the first run, they use N twice in the second.

We checked three ways around this argument. A clock could show that the silence was too short for an election, but no promise may depend on a clock. The blob store could witness each election, but lands must go on while it is down. A file in the machine's memory would outlive a killed process, but not a power cut. It would also vouch wrongly for a disk that ran on another machine meanwhile and then came back older.

The argument does not cover a clean stop, because the stopping replica can leave its floor with the leader, against a random ticket that is valid once. That needs a new protocol, buys only availability, and has not been built. A flag on the disk is not enough, because an older copy has the flag too.

**Test.** `one_replica_is_dead_and_another_restarts` in `tools/simulation/tests/simulation/overrides.rs` shows that lands stop, and that the override loses nothing here.

**Attempt to break it.** A review read the argument, and found no fault in it. If the blob store witnessed every election, this restart could go on while the blob store is up. But no failover could then happen during an outage of the blob store.

**Cost.** None.

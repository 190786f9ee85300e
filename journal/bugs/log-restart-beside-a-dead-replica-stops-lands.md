# With one replica dead, the restart of a second stops lands although a majority is up (open after a crash)

Tier 3. Cases: `log-crash-beside-a-dead-replica-stops-lands`.

**Today.** [A clean restart goes on](../182-restarting-beside-dead-replicas.md), with a ticket that closes both ways below. Its tests are in `clean_stops.rs`. The rest of this page describes release 0.1.0.

**How it showed.** With one replica of three dead and a second restarted, nothing lands until the dead one returns or an operator acts.

**Cause.** A replica that starts cannot know whether its disk is an older copy. It waits for a leader that can commit without it, or for an answer from every replica.

**Fix.** None. After a crash, no protocol among the replicas can do better. Take the replicas A, B and C. In one run, C dies, and B crashes and restarts with its disk intact. In another run, A is cut off, and B and C elect a leader and acknowledge land N. Then C dies, and B restarts on a copy of its disk from the moment of the cut. A and B have the same disks and have seen the same messages in both runs. So if they go on in the first run, they use N twice in the second.

We checked three ways around this argument. A clock could show that the silence was too short for an election, but no promise may depend on a clock. The blob store could witness each election, but lands must go on while it is down. A file in the machine's memory would outlive a killed process, but not a power cut. It would also vouch wrongly for a disk that ran on another machine meanwhile and then came back older.

The argument does not cover a clean stop. A flag on the disk is not enough, because an older copy has the flag too. So we built a prototype of a *ticket*, and dropped it, because it weakened the guard against old disks.

After leaving Raft, the stopping replica gave its floor and a random number to the leader, and to enough other voters to make a majority with itself. It wrote the number and these holders into its log's header. The holders kept the floor in memory, and returned it once. A holder forgot the floor when it answered a survey or a request for a marker, and when its term or its membership changed. The starting replica needed the floor from every holder, and the blob store had to show no later term. With that, the case held, and simulated clusters of three and of five went on.

The ticket is safe only if the replica cannot have taken part in Raft since the stop without a holder noticing. That is true of a marker, because every majority without the replica includes a holder. It is not true of the two other ways to get a floor, if a holder is paused or cut off:

- An override goes on without the replicas that do not answer. In the simulation, A holds B's ticket and is paused. B and C accept a loss, the blob store fails before their leader has stored a record, and they land up to number 234. Then C dies, B starts on the copy with the ticket, and A and the blob store return. With the prototype, A and B went on, and told a client that the head was 44. Today's guard waits for C, and loses nothing. The operator should have switched A off, but this mistake costs nothing today.
- In a survey, a new disk at a member's address answers for that member. A paused holder that was replaced in this way, and later gets its address back, has noticed nothing either. We did not run this schedule.

Both ways read the blob store, so both could void a ticket by writing there. Older versions would not do that, so tickets would need a new feature level. A start would then also depend on a write to the blob store. We did not build that, because a crash would still stop lands.

**Test.** `one_replica_is_dead_and_another_restarts` in `tools/simulation/tests/simulation/overrides.rs` shows that lands stop, and that the override loses nothing here. `a_disk_from_a_clean_stop_does_not_rejoin_a_leader_that_missed_an_override` in `clean_stops.rs` is the schedule above, and failed with the prototype.

**Attempt to break it.** A review read the argument, and found no fault in it. If the blob store witnessed every election, this restart could go on while the blob store is up. But no failover could then happen during an outage of the blob store. Another review read the part about the ticket, and agrees with its conclusion. It noted that a real override already writes a claim under `eras/`, which the simulated schedule leaves out. A starting replica could read that claim, and so close the first way, except after an override by commit a0f6f1e. The second way would still need a new write.

**Cost.** None.

# A replica that stopped cleanly during an election left no ticket

Tier 3. Case: `log-clean-restart-after-a-short-stall-stops-lands`.

**Who found it.** An independent test of the replicas.

**How it showed.** One replica of three was dead. The other follower stalled for a second, got SIGTERM and started again. It then waited for the dead replica, and nothing landed.

**Cause.** A [ticket](../182-restarting-beside-dead-replicas.md) needed the term's leader among its holders, because only the leader knows of a marker that voids it. The leader had stepped down during the stall, and had forgotten that it won the term.
The same happened at any other moment of an election, and just after the leader's death.

**Fix.** A process remembers the last term that it won. A ticket also no longer needs a leader: a marker is a new entry on some holder's log, so holders that have got no newer entry can confirm by themselves.
A holder that is restarting Raft after stepping down answers when it has done so. A replica that gets no ticket says so in its log.

**Cost.** A replica that stops without a majority asks its peers twice. If they are silent, stopping takes up to 2 s longer.

**Tests.** In `tools/simulation`: `a_replica_that_is_stopped_soon_after_a_stall_rejoins`, `a_replica_that_is_stopped_just_after_the_leader_died_rejoins` and `a_ticket_is_void_after_a_marker_from_a_leader_that_never_held_it`.

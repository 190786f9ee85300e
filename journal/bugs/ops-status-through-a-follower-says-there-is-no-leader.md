# The status through a follower said that nothing can land

Tier 2. Cases: `ops-status-through-a-follower-says-there-is-no-leader`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** With one follower's URL, `cluster status` of a healthy cluster said that there was no leader.

**Cause.** Only a cache named the replicas, and a leader that was not asked counted as absent.

**Fix.** A replica names every member too. The log gives each host, and each member tells its port. The configuration has the ports of members that are down. If still no leader answers, the command asks for a confirmed head before it says that there is none.

**Cost.** The status of a cluster without a leader takes up to 1 s longer. A replica cannot name a member that its configuration lacks and that has not answered since its start.

**Test.** `status_finds_every_replica_through_any_one` in `crates/cli/tests/e2e/operations.rs`.

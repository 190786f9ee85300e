# A replica whose disk went back to when it was the only voter led alone, beside the real cluster

Tier 1. Cases: `log-first-replica-on-an-older-disk-leads-alone`.

**How it showed.** In the simulation, a disk was copied just after `accept-data-loss`, or before a cluster of one replica grew. The others then became voters. When the replica restarted on that copy, it led at once, without the acknowledged lands.

**Cause.** A starting replica asks the voters that the best log names. Its own log named no other voter, so it asked nobody. A first fix made it ask every member and seed that it knew. But a disk from when the cluster had one replica cannot know of peers that it does not reach.

**Fix.** The blob store is now a witness, because it does not go back with a replica's disk. Before a machine gets a vote at a new address, the leader commits a marker and stores a record under `positions/`. The record is named after the marker's position, and lists the newcomers. A disk that names one voter reads the newest record before it takes part. The best log that it finds must reach the marker, and every newcomer must answer. A disk from before the marker fails the first test. A disk from between the marker and the promotion hears of the promotion from the newcomer. Every leader also stores one record, which covers a cluster that grew under an older version. `accept-data-loss` chooses a term above the newest record.

**Test.** `the_first_replica_of_a_cluster_that_has_grown_does_not_lead_alone` and `a_new_machine_gets_no_vote_until_the_blob_store_names_it` in `tools/simulation/tests/simulation/rollback.rs`. Both failed with the record ignored. `a_replica_that_was_once_the_only_voter_does_not_lead_alone_again` and `the_first_replica_of_a_cluster_that_has_grown_asks_its_seeds` failed without the first fix.

**Attempt to break it.** An independent review of the first fix found the disk that reaches no peer. A second review ran the records on clusters of one and three replicas. It emptied, altered and deleted them, and made their folder unreadable. It ran rolling upgrades from a0f6f1e and 978f3a5, restarted mixed clusters, and took clusters of three back to the older program. It also ran a backup, `verify`, a restore into the same blob store, and 400 new seeds of the simulation. It read the code for late writes by a deposed leader, for overrides and for garbage collection. Nothing was lost. A damaged record was reported as an outage of the blob store, and now has a message of its own. A record has no checksum, and a deleted record is not noticed. A listing that omits the newest record has the same effect as its deletion. The guard is then no stronger than before the records existed, until the next leader stores one.

The review also read the changed tests. The change to the simulation's last step was too wide, because it ended the outage whenever any disk had forgotten something. It has been [replaced](log-removed-machine-helps-older-disks-lead.md). The other changes keep what their tests check.

**Cost.** A single replica cannot start while the blob store is down, although it keeps taking lands if it is already running. No fix can avoid that: without the blob store and without an answer from a peer, its own disk looks exactly like the old disk of a cluster that has grown. Adding or moving a replica also waits for the blob store. If the only survivor of an accepted loss restarts while a lost member is still down and not removed, `accept-data-loss` must be run again. A lone replica with a silent seed starts 6 s later. Three tests had relied on the old behaviour. The test of uploads that fill their room now has three replicas. The gateway's test of lost lands deletes the records. The simulation's last step expected a cluster without a leader to recover without the blob store. A fourth test, `a_replica_that_forgot_a_term_…`, had depended on which of two messages came first, and now fixes their order.

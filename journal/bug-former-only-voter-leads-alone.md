# A replica whose disk went back to when it was the only voter led alone, beside the real cluster (open)

Tier 1. Cases: `log-first-replica-on-an-older-disk-leads-alone`.

**How it showed.** In the simulation, a disk was copied just after `accept-data-loss`, or before a cluster of one replica grew. The others then became voters. When the replica restarted on that copy, it led at once, without the acknowledged lands.

**Cause.** A starting replica asks the voters that the best log names. Its own log named no other voter, so it asked nobody.

**Fix.** Such a replica first asks every member and seed that it knows, and waits for each answer or failure. After an accepted loss, every member must answer. A disk from when the cluster had one replica still cannot know of peers that it does not reach.

**Test.** `a_replica_that_was_once_the_only_voter_does_not_lead_alone_again` and `the_first_replica_of_a_cluster_that_has_grown_asks_its_seeds` in `tools/simulation/tests/simulation/rollback.rs`. Both failed without the fix.

**Attempt to break it.** An independent review killed and restarted a cluster of one replica, one that was shrunk to one, restored ones, and a survivor whose lost members were removed, and each took lands again by itself. Rolling upgrades of one and three replicas from commit a0f6f1e worked too. The bug remains for a disk from before the cluster grew, if the other replicas do not answer when it starts (`log-first-replica-on-an-older-disk-leads-alone`).

**Cost.** If the only survivor of an accepted loss restarts while a lost member is still down and not removed, `accept-data-loss` must be run again. A lone replica with a silent seed starts 6 s later.

# The backup of a restored cluster dropped the renames

**Tier** 1. **Found by** an independent test of votes, names and restores.

**How it showed.** A replica died just after a restored cluster had started, and the job backed up into the same place. After a second restore, a renamed owner's block was gone.

**Cause.** Without an audit stream, a restored cluster stayed at feature level 5 until every replica had answered. At that level it sent no summary of names, so the backup dropped its own.

**Fix.** Every restored cluster starts at level 6.

**Cost.** A cluster that 0.3.0 has restored cannot run a replica of 0.2.0, even at its first start.

**Test.** `a_restored_cluster_has_the_newest_rules_although_a_replica_dies_at_once`.

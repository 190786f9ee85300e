# A cluster's first tokens made no audit event

**Tier** 2. **Found by** a reading of the code.

**How it showed.** No event named the first administrator's token, or those of the first caches, gateways and search nodes.

**Cause.** They are signed before there is a log.

**Fix.** The cluster's folder keeps a mark until `up`, `cluster status` or `token create` has reported each of them to the cluster. The log makes one event for each trunk and name.

**Cost.** The first `up` makes one more request for each token, and a new or restored cluster's stream begins with these events. The later links of `up`, and the tokens that the folder signs for its own requests, still make no event.

**Test.** `every_replica_tells_administrators_who_did_what` and `only_an_administrators_backup_holds_the_stream_and_a_restored_cluster_continues_it`.

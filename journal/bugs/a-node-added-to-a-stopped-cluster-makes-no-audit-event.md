# A node that was added to a stopped cluster made no audit event

**Found by** a review of the audit stream against its promise.

**How it showed.** A cache, a Git gateway or a search node got a token that reads everything, and the stream said nothing. That happened if `init` added the node, or if no replica was ready.

**Cause.** The cluster's folder signed that token by itself.

**Fix.** The folder marks such a node. The next command that finds the cluster running has the cluster issue the node's token, which makes the event. The node works with its first token meanwhile.
The tokens with which a cluster is founded still make no event. They are its starting state, and they are signed before there is a log.

**Cost.** The event has the time of that later command.

**Test.** `a_node_that_was_added_to_a_stopped_cluster_gets_its_event_once_the_cluster_runs`.

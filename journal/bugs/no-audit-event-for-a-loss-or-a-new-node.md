# An accepted loss and an added node left no audit event

Tier 2.

**Who found it.** An independent review of the promises.

**How it showed.** The audit stream showed neither that acknowledged lands had been given up, nor that a new node could read every file.

**Cause.** Both commands needed only the cluster's folder.

**Fix.** The survivor writes an event in the same step in which it founds the new trunk. An added cache, gateway or search node gets its token from the cluster, which records that. New kinds of event were rejected: a cache or a backup job of 0.2.0 could not decode the stream any more. An event at each node's first contact was rejected too, because it would come at no fixed place in a new cluster's stream.

**Cost.** Tokens that the folder signs by itself still make no event: those of `init`, and that of a node which is added while no replica is ready. The access log still loses its last 0.2 s in a crash, because no request may wait for it.

**Test.** `the_audit_stream_shows_added_nodes_and_an_accepted_loss` in `crates/cli/tests/e2e/data_loss.rs`.

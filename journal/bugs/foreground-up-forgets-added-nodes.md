# `up` in the foreground went by the nodes of its start

Tier 3.

**Who found it.** A reading of the code for commands that trust an outdated description.

**How it showed.** Ctrl-C left an added node running. A restart of the only node could make `up` stop the cluster.

**Cause.** `up` kept the description that it had read at its start.

**Fix.** It reads the description again, under the folder's lock, before it ends and before it stops nodes.

**Cost.** None.

**Test.** `in_the_foreground_it_outlasts_a_restart_and_stops_added_nodes_too` in `crates/cli/tests/e2e/local_cluster.rs`.

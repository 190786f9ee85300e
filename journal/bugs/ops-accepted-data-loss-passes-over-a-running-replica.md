# An accepted loss gave up a running replica that the folder had forgotten

Tier 1. Cases: `ops-accepted-data-loss-passes-over-a-running-replica`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A cluster grew, and `init` was then run with its first description. After a majority was lost, `accept-data-loss` chose a replica that was behind, and never mentioned the added one.

**Cause.** `init` took any list of replicas, and `accept-data-loss` took that list for the cluster's.

**Fix.** `init` refuses a description that lacks a replica of a cluster that has run. It also refuses another file's host for a replica, and names each other node or store that it drops. The folder may still be an old backup, so each replica now tells `accept-data-loss` which peers answer it, and which members its log names. The command refuses if a replica runs that it has not heard itself. It names a silent member that the folder lacks. See [the decision](../290-checks-before-the-first-step.md).

**Cost.** The plan takes up to 5 s longer. Replicas of 0.2.0 cannot tell their peers, and the plan says so.

**Test.** `a_running_replica_that_the_folder_has_forgotten_is_not_passed_over` in `crates/cli/tests/e2e/data_loss.rs`. `init_forgets_no_replica_and_names_the_other_nodes_that_it_drops` in `crates/cli/tests/e2e/folder_checks.rs`.

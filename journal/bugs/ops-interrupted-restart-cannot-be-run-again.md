# An interrupted `cluster restart` could not be run again

Tier 3. Cases: `ops-interrupted-restart-cannot-be-run-again`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** The replica that the first run had stopped stayed down, and the second run refused to begin without it.

**Cause.** Nothing recorded that the command itself had stopped the node.

**Fix.** Each restart of a change first notes the node's name in the folder, and the next change starts that node. A replica that is down for another reason still makes `restart` refuse. `accept-data-loss` notes the nodes that it stops in the same way.

**Cost.** None.

**Test.** `a_restart_that_ended_between_a_stop_and_a_start_can_be_run_again` in `crates/cli/tests/e2e/cluster_folder.rs`.

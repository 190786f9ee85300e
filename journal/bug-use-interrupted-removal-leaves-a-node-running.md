# An interrupted change of a local cluster was never finished

Tier 3. Cases: `use-interrupted-removal-leaves-a-node-running`.

**How it showed.** `drain-cache` was interrupted. A second run was refused, `down` stopped the other nodes, and the cache went on serving. An interrupted `add-cache` could not be repeated either.

**Cause.** The command rewrote the description before its steps ran, and kept no other record of them.

**Fix.** Until a change has finished, the folder keeps the description from before it. The next change, or `down`, stops the nodes that were removed. The next change also restarts the caches and gateways, and repeating the same change succeeds.

**Test.** `an_interrupted_change_is_finished_by_the_next_command` in `crates/cli/tests/e2e/cluster_folder.rs`. It failed without the fix.

**Attempt to break it.** None yet.

**Cost.** None.

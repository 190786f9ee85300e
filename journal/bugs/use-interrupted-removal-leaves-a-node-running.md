# An interrupted change of a local cluster was never finished

Tier 3. Cases: `use-interrupted-removal-leaves-a-node-running`.

**How it showed.** `drain-cache` was interrupted. A second run was refused, `down` stopped the other nodes, and the cache went on serving. An interrupted `add-cache` could not be repeated either.

**Cause.** The command rewrote the description before its steps ran, and kept no other record of them.

**Fix.** Until a change has finished, the folder keeps the description from before it. The next change, or `down`, stops the nodes that were removed. The next change also restarts the caches and gateways, and repeating the same change succeeds.

**Test.** `an_interrupted_change_is_finished_by_the_next_command` in `crates/cli/tests/e2e/cluster_folder.rs`. It failed without the fix.

**Attempt to break it.** An independent review found two new bugs, which are fixed. A data folder that cannot be renamed, such as a mount point, made `down` and every later change fail for good. And after an interrupted `add-cache NAME`, any addition under that name said "Done" although its role or port was ignored. The tests are `a_data_folder_that_cannot_be_renamed_does_not_block_later_commands` and `another_change_does_not_pass_for_the_interrupted_one`, and both failed without the fixes. After that, `drain-cache`, `add-replica` and `remove-replica` were killed at 35 renames in all, and repeating the command always succeeded. A second review read that repair, and found no fault.

**Cost.** None.

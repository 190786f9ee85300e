# A write to a large file that was being reverted left every command failing

Tier 3. Cases: none.

**How it showed.** An independent review killed `revert` of a 5 MiB edit, and wrote to the replaced file through an open descriptor. Every command then exited 75 with "a large file must be compared with the trunk's", for good. The slots of plans had brought this bug.

**Cause.** To recognize a large file in a slot, the plan fetches the known versions of the same size. The reverted edit was never stored, and its absence counted as an unreachable cluster.

**Fix.** A version that the cluster says it lacks counts as different. An unreachable cluster is still an error.

**Test.** `a_write_to_a_large_file_that_is_being_reverted_blocks_nothing` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.

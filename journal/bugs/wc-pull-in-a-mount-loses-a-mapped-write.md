# A pull in a mount lost a write through a memory map

Tier 2. Cases: `wc-pull-in-a-mount-loses-a-mapped-write`.

**How it showed.** A program wrote to a file through a shared map and kept the map open. `pull` exited 0, and the write was gone.

**Cause.** The page was still in the kernel, so the mount took the file for untouched and gave its name to a new inode. The page was later written to the old inode.

**Fix.** Before it moves, the mount has the kernel write back each changed file that the kernel knows. The file then counts as touched, and the pull merges it.

**Test.** `a_pull_merges_a_write_to_a_file_that_is_still_mapped` in `crates/cli/tests/e2e/working_copy/mapped.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing new. `status` still missed such a write, which [is fixed too](wc-status-in-a-mount-misses-an-open-memory-map.md).

**Cost.** A pull makes one more call to the kernel for each changed file that has been looked up.

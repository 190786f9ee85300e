# In a mount, `status` misses a write to a file that is still mapped (open)

Tier 2. Cases: `wc-status-in-a-mount-misses-an-open-memory-map`.

**How it showed.** A program wrote through a shared memory map, and kept the map. `status` listed nothing until the program had ended.

**Cause.** The changed page is only in the kernel, so the mount does not know that the file is touched.

**Fix.** None. A `syncfs` before the scan was tried. It only starts the writes: with the node cache stopped, it returned at once. Finding the maps in `/proc` was rejected, because reading there can wait for any hung process on the machine.

**Test.** The case shows the bug.

**Attempt to break it.** None yet.

**Cost.** None.

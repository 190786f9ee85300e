# In a mount, `status` missed a write to a file that was still mapped

Tier 2. Cases: `wc-status-in-a-mount-misses-an-open-memory-map`.

**How it showed.** A program wrote through a shared memory map, and kept the map. `status` listed nothing until the program had ended.

**Cause.** The changed page was only in the kernel, so the mount did not know that the file was touched.

**Fix.** The kernel writes a FUSE file's changed pages back whenever any descriptor of that file is closed, and waits for the writes. At the start of each command, the node cache therefore opens and closes every file that the kernel has read or written. Three other ways were rejected. A `syncfs` only starts the writes. Reading the maps in `/proc` can wait for any hung process on the machine. Invalidating the files would empty the kernel's cache at each command.

**Test.** `a_land_takes_a_write_to_a_file_that_is_still_mapped` in `crates/cli/tests/e2e/working_copy/mapped.rs`. It failed with the binary of 978f3a5.

**Attempt to break it.** Read how a page can become changed, and found none that the mount has not first read or written. Ran a node cache without `openat2`, which wrote nothing back. [That is fixed too](wc-mount-misses-a-mapped-write-without-openat2.md).

**Cost.** Each command in a mount takes two system calls for each file that the kernel has cached. A watcher that asks for `IN_OPEN` or `IN_CLOSE_NOWRITE` hears them.

**Second attempt, on [the design with `syncfs`](../113-mapped-writes-in-a-mount.md).** With the cluster paused and 900 read-aheads waiting, `status` missed a mapped write. A command is now refused retryably in that state, which `a_mount_with_many_waiting_reads_does_not_pass_over_a_mapped_write` tests.

# A pull in a mount raised no event for a deleted file that a program was looking for

Tier 3. Cases: `wc-pull-in-a-mount-misses-an-inotify-event`.

**How it showed.** A program kept asking whether files existed while a pull deleted them. A watcher of their folder got no `IN_DELETE` for many of them.

**Cause.** The mount raises that event by replaying an `unlink`. If a lookup came first, the kernel cached that the name was missing, and refused the `unlink` without asking the mount.

**Fix.** From the start of a move of the base until its events have been raised, the answer that a name is missing expires at once.

**Test.** `a_pull_in_a_mount_raises_an_event_for_a_deleted_file_that_a_program_keeps_looking_for` in `crates/cli/tests/e2e/working_copy/watching.rs`. It failed with the binary of 978f3a5.

**Attempt to break it.** Read the change and ran its test. The count of pending events is given back on every path, also after an error. Nothing was found.

**Cost.** During a pull, each look for a missing name asks the node cache.

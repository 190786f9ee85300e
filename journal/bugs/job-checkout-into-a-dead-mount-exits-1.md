# A command exited 1 instead of 75 if the node cache of its mount was killed

Tier 3. Cases: none.

**How it showed.** With the node cache killed at a random moment, 77 of 150 checkouts into a mount exited 1. The known issues admitted this.

**Cause.** `checkout` reported the errors of a dead mount as ordinary failures. Other commands did so for the I/O error with which the kernel answers
a request that the dying node cache has half read.

**Fix.** If `checkout` or `release` fails on this machine inside a dead mount, it exits 75 and says how to bring the mount back. An I/O error in a
working copy counts as a lost mount if the mount is dead.

**Test.** `a_command_that_meets_a_dead_mount_may_be_tried_again` in `crates/cli/tests/e2e/working_copy/mount.rs`. It failed without the fix.

**Attempt to break it.** An independent review killed the node cache, and then ran a checkout three missing folders deep in the mount and a release in
it. Both exited 75, and a checkout into a full folder elsewhere still exited 1.

**Cost.** None.

# On a kernel without `close_range`, a mount missed a write to a file that was mapped

Tier 2. It has no case.

**How it showed.** With that call refused, as before Linux 5.9, `diff` listed nothing while the writing program was running.

**Cause.** The thread that has mapped pages written back must first give up the process's descriptors. If `close_range` failed, it skipped its job and reported success.

**Fix.** It falls back to `unshare`, and closes the descriptors one by one. If that fails too, the command fails.

**Test.** `a_mount_sees_a_mapped_write_on_a_kernel_without_openat2` in `crates/cli/tests/e2e/working_copy/mapped.rs` now refuses both calls. The same steps in a script listed nothing with the binary from before the fix.

**Attempt to break it.** A review ran a node cache whose `close_range` failed with `EPERM`, and `diff` showed the mapped write. With `unshare` refused too, `diff` and `status` failed. Their message is only "Operation not permitted", which does not name the cause.

**Cost.** In a sandbox that refuses both `close_range` and `unshare`, commands in a mount fail once a file has been read.

# On a kernel without `openat2`, a mount still missed a write to a file that was mapped

Tier 2. It has no case.

**How it showed.** With that call refused, as before Linux 5.6, `status` and `diff` listed nothing until the writing program had ended.

**Cause.** The node cache opened the cached files with `openat2` to have their pages written back, and ignored every error.

**Fix.** It falls back to `openat`.

**Test.** `a_mount_sees_a_mapped_write_on_a_kernel_without_openat2` in `crates/cli/tests/e2e/working_copy/mapped.rs`. It failed with the sources from before the fix.

**Attempt to break it.** An independent review found that the fix did nothing on a real kernel of that age, which lacks `close_range` too. That [is fixed](wc-mount-misses-a-mapped-write-without-close-range.md).

**Cost.** None.

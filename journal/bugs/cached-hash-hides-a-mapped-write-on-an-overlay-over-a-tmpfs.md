# A cached hash hid a mapped write on an overlay over a tmpfs

Tier 2. Cases: none.

**How it showed.** A program wrote twice through a memory map, with a `status` in between. `land -m` then said that nothing had changed.

**Cause.** The cache was turned off by the file system's type, and an overlay does not tell the type of its upper folder.

**Fix.** Before it caches hashes, a scan tries on a file of its own whether a mapped write after a sync changes the file's times. The cache has a new file name, so no entry of an older version is trusted.

**Test.** `a_mapped_write_on_an_overlay_over_a_tmpfs_is_not_hidden_by_a_cached_hash` in `crates/cli/tests/e2e/working_copy/mapped.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the three `unsafe` calls, and found them sound. But a newer C library may serve `getrandom` in user space, where a full disk would cause a `SIGBUS`, so the trial now makes the system call itself. No test shows that, because the C library of the test machine is older. A further review read that call, and found nothing.

**Cost.** A scan that renews the cache makes one more sync. The first scan after an upgrade reads every file again.

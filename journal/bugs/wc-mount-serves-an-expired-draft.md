# A mount went on serving a draft's version after it had expired

Tier 3. Cases: none.

**How it showed.** Cached files stayed readable, and the others failed with an I/O error. The known issues admitted this.

**Cause.** A mount asked about its version only when it was made.

**Fix.** A mount of a draft asks again every 5 s, and 0.1 s later for each path of the draft. Once the version has expired, reads of its files fail
with `ESTALE`. As after a revoked token, the kernel keeps the files that were already read, and the user's own files stay readable.

**Test.** `a_mount_of_a_draft_stops_reading_once_the_draft_has_expired` in `crates/cli/tests/e2e/working_copy/mount.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and looked for a way to move such a mount to the trunk, where the mark of expiry would be
wrong. The mount refused `draft take`, because it is only for reading and testing.

**Cost.** Each mount of a draft makes one more request at that interval.

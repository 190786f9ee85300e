# A job could have a mount removed that covered its overlay

Tier 2. Cases: `job-unmounts-what-root-mounted-over-its-overlay`.

**How it showed.** A job without privileges made the shared node cache unmount a tmpfs that root had mounted over the job's overlay.

**Cause.** The node cache checked the owner of the mount behind the job's descriptor, but the kernel unmounts the topmost mount at that place.

**Fix.** The node cache first takes one step from the overlay's root that would enter a covering mount, and forbids the step to cross mounts. If the
kernel refuses the step, so does the node cache. Mounts further inside do not count.

**Test.** `a_job_cannot_have_a_mount_removed_that_covers_its_overlay` in `crates/cli/tests/e2e/containers/hostile.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None. The kernel cannot unmount by id, so a mount that arrives in the microseconds between the check and the unmount is not protected.

# A job that could mount lifted `noexec` from its overlay

Tier 2. Cases: `job-lifts-noexec-from-its-overlay`.

**How it showed.** A job with a user namespace of its own remounted its overlay, and ran a program on a volume with `noexec`. The same worked for `nodev` and `nosuid`.

**Cause.** The kernel locks the flags of the mounts that such a job inherits, but not those of a mount that the node cache attaches later.

**Fix.** If the job's folder has one of these flags, the node cache passes the overlay through a mount namespace of another user namespace before it attaches it. That makes the kernel lock the flags
(`attach/flags.rs`). Refusing overlays to jobs that may mount would not have worked, because the process that connects can drop its capabilities while another keeps them.

**Test.** `a_job_that_may_mount_cannot_lift_the_flags_that_its_folder_has` in `crates/cli/tests/e2e/containers/hostile.rs`. It failed with the call of `flags::lock` removed.

**Attempt to break it.** Ran its case, which held. Read the code for a moment at which the job could reach the mount unlocked, and found none.

**Cost.** Such an overlay costs a thread, a child process and two copies of the node cache's mount namespace. This was not measured.

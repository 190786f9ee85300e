# A shared node cache in a PID namespace of its own counted all of a user's containers as one

Tier 2. Cases: none.

**How it showed.** While one container held an overlay, a checkout in another container of the same user exited 75 for want of disk space.

**Cause.** Newer kernels answer `EREMOTE` when asked for the namespace of a process outside the caller's PID namespace. Every job thus got the number
0, and all containers of a user had the share of one.

**Fix.** On that error, a short-lived thread enters the job's mount namespace and reads its number from there.

**Test.** `small_files_that_other_jobs_have_cached_in_large_segments_are_written_plain` in `crates/cli/tests/e2e/containers/mod.rs`, whose first two
jobs belong to one user. It failed without the fix, on Linux 7.3.

**Attempt to break it.** It held, and its test failed with the fix undone. These ran against a node cache in its own PID namespace: `job-container-takes-its-users-whole-share`, whose process loses its first thread, which showed the bug at
a0f6f1e; `job-one-user-starves-all-fetches`; and 200 connections from a job that cannot be traced and has a silent FUSE file system on its root, beside another container's checkout. By reading, a
node cache that cannot start a thread, or lacks `CAP_SYS_CHROOT`, still gives the job the number 0. A job cannot bring either about within its quotas.

**Cost.** In that setting, accepting a connection starts one more thread and waits for it.

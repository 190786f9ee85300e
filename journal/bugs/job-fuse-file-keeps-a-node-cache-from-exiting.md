# A job's FUSE file kept a shared node cache from exiting

Tier 2. Cases: `job-fuse-file-keeps-a-node-cache-from-exiting`.

**How it showed.** A job sent a file on its own FUSE file system, and never answered the flush. The node cache outlived SIGTERM and SIGKILL.

**Cause.** Closing a FUSE file waits for its server, and no signal ends that wait. The node cache learns what a descriptor is only once it has received it, and must then close it.

**Fix.** When a call on the shared socket carries descriptors, a child process with a table of its own looks at them first (`server/descriptors.rs`). It passes on folders, and files on block devices.
It leaves the rest to its own exit, by when it holds neither the node cache's memory nor its lock or sockets.
A job can also mount an overlay of its own on FUSE, which asks the server as the job, whoever uses it. So the node cache opens no overlay that it has not made, and syncs only what is on a block device.
One thing remains. A PID namespace cannot end before that child has, which is
[an open bug](job-fuse-file-keeps-a-node-caches-container-from-ending.md).

**Test.** `a_fuse_file_that_is_never_flushed_keeps_no_daemon_from_exiting` in `crates/cli/tests/e2e/containers/hostile.rs`. It failed with the descriptors received directly, as before.
`a_jobs_own_overlay_does_not_make_the_daemon_ask_the_jobs_fuse_server` is beside it, and failed with the overlay's folder opened and examined as before.

**Attempt to break it.** Its case held, and two things broke. [A FUSE folder with `allow_other`](job-fuse-folder-makes-a-node-cache-wait.md) was still asked, and [the child process could make a
restart fail](job-restart-takes-a-killed-node-cache-for-running.md). Both are fixed. Ran 170 kills and stops of a shared node cache, while three users, root among them, made and released overlays
with the commands of a0f6f1e, 978f3a5 and this commit, and six connections sent descriptors without a pause. No such child was left, and the last node cache had about 30 descriptors.

**Cost.** Each call that mounts, probes or unmounts an overlay starts a child process and copies the table of descriptors. A command at a0f6f1e asks the node cache to sync its state files in the background.
On a file system without one block device, such as Btrfs, those files now wait for the kernel's writeback.

# A restart took a node cache that had been killed for one that was running

Tier 3. It has no case.

**How it showed.** A shared node cache was killed under load, and started again as soon as its process had gone. In 3 of 87 restarts the new one exited with "a node cache is running in … already".

**Cause.** [The child process that looks at a job's descriptors](job-fuse-file-keeps-a-node-cache-from-exiting.md) starts with the node cache's own. If the node cache is killed just then, its
sockets accept connections until that child has had a core.

**Fix.** A starting node cache takes a socket to be in use only if it accepts connections for 3 s. After that, none of 83 restarts failed, although the old socket was still open in 6 of them.

**Test.** `a_daemon_starts_although_the_sockets_of_the_last_one_close_late` in `crates/cli/tests/e2e/containers/mod.rs`. It failed before the fix was written.

**Attempt to break it.** An independent review ran the test and read the code, and found nothing. A socket is still replaced only after a connection to it has failed, so the wait cannot oust a running node cache.

**Cost.** Starting a second shared node cache by mistake fails after 3 s instead of at once.

# A node cache that was killed with its container kept all its memory (open)

Tier 3. Cases: `job-killed-container-keeps-its-node-caches-memory`.

**How it showed.** It is what [the fix for a node cache outside a container](job-killed-node-cache-keeps-its-memory.md) leaves.

**Cause.** The kernel kills every process of a PID namespace with its first one, including the process that would free the memory.

**Attempt.** That process was the attempt. The next node cache cannot do the work, because only the old overlays still hold the tmpfs, and they do not lead to it. Mounting the tmpfs in the cache folder
would not outlast the container's mount namespace. Idle files cannot be kept without names either, because each would need a descriptor, and the kernel gives no new name to a file that has lost its last.

# A bind mount on a container's host followed a folder to the next job

Tier 2. It was found by reading the code, and was never released.

**How it showed.** A node cache ran in a container whose mounts spread to the host. The host bound one folder of a checkout in memory, as `docker run -v` does. The next job inherited that folder, and saw the host's writes.

**Cause.** The node cache looks for bind mounts in `/proc`, which showed only the container's processes.

**Fix.** Outside the machine's own PID namespace, a tree whose mount is shared is never handed on. [Entry 240](../240-unseen-bind-mounts.md) says which mounts still go unseen.

**Test.** `a_bind_mount_on_a_containers_host_reaches_no_file_of_the_containers_next_job` in `crates/cli/tests/e2e/node_cache.rs`.

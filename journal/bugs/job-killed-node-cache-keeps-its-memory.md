# A node cache that was killed kept all its memory

Tier 3. Cases: `job-killed-node-cache-keeps-its-memory`.

**How it showed.** After SIGKILL, 30 MB of idle contents stayed in memory for an overlay of 4 bytes.

**Cause.** Each overlay keeps the whole tmpfs alive. That tmpfs is mounted nowhere, so the next node cache cannot reach it.

**Fix.** The node cache forks a process that waits for its end, and then removes every file that no overlay names (`janitor.rs`). Before an overlay is mounted, the names that it uses are written
into the tmpfs. This does not help [if the whole container is killed](job-killed-container-keeps-its-node-caches-memory.md).

**Test.** `the_memory_of_a_killed_daemon_is_freed_but_for_the_files_of_overlays` in `crates/cli/tests/e2e/containers/mod.rs`. It failed with the janitor not started.

**Attempt to break it.** It held. Ran 170 kills and stops of a shared node cache, while three users, root among them, made and released overlays with the commands of a0f6f1e, 978f3a5 and this commit,
and six connections sent descriptors without a pause. The memory was limited to 16 MiB. Afterwards every file of the 2,017 remaining overlays had the right bytes, and no janitor was left. Read that
the forked process allocates nothing, and that a keep list exists before its overlay does.

**Cost.** One more process, and 11 bytes for each file of an overlay that is larger than 8 KiB. The files of the overlays that existed at the end stay until the last of those has gone.

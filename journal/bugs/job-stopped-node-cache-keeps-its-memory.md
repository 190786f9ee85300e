# A node cache that was stopped could leave its memory in use

Tier 3. Cases: `job-stopped-node-cache-keeps-its-memory`.

**How it showed.** After SIGTERM, 30 MB stayed in use for an overlay of 4 bytes.

**Cause.** The freeing was left to destructors, which never ran while an idle connection was open.

**Fix.** The node cache evicts all idle segments as it stops.

**Test.** `a_daemon_that_is_stopped_beside_an_idle_connection_frees_its_idle_memory` in `crates/cli/tests/e2e/containers/mod.rs`. It failed without
the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.

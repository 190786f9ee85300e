# A command without a network started a node cache that failed all later commands

Tier 3. Cases: `job-sandboxed-command-starts-a-useless-node-cache`.

**How it showed.** After one command in a sandbox, every checkout outside it failed with "Network is unreachable".

**Cause.** The node cache inherited the sandbox's network namespace, and made way only for higher resource limits.

**Fix.** A private node cache that has failed to reach a cluster, and has never reached one, makes way for any call from another network namespace,
unless it serves a mount.

**Test.** `a_daemon_that_was_started_without_a_network_makes_way` in `crates/cli/tests/e2e/node_cache.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.

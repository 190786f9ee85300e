# A command could fail while restricted jobs kept starting the node cache

Tier 3. Cases: `job-less-restricted-command-fails`.

**How it showed.** Beside eight jobs under `nice`, a checkout without `nice` exited 75.

**Cause.** The node cache made way for the command, but a restricted job started the next one, which made way too. The command gave up after three.

**Fix.** A command offers its resources only in its first attempt, and accepts whichever node cache comes next.

**Test.** `a_less_restricted_command_accepts_the_next_daemon_whoever_starts_it` in `crates/cli/tests/e2e/node_cache.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** None.

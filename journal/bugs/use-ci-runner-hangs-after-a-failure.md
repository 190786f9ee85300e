# `ci-runner` stayed alive after a failure, and tested nothing

Tier 3. Cases: `use-ci-runner-hangs-after-a-failure`.

**How it showed.** After one failed checkout, the runner neither exited nor tested the next land.

**Cause.** `exit` ended only the last process of a pipeline, and the shell went on waiting for the watch.

**Fix.** The loop runs in the script's own shell, which ends the watch when it exits. The end of the watch is a failure too.

**Test.** `the_ci_runner_exits_when_a_checkout_fails_for_good` in `crates/cli/tests/e2e/example_scripts.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** None.

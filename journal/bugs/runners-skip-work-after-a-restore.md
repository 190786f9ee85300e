# The example runners skipped work after a restore

Tier 3. It has no case.

**How it showed.** This was found by reading. A restore gives out numbers again, so a runner with its old state folder skipped every land or draft up to its old number.

**Cause.** The runners remembered a number, and not the trunk that it belongs to.

**Fix.** Each runner records the trunk id, which `token print --json` now gives, and refuses a state folder of another trunk.

**Test.** `the_runners_refuse_the_state_of_another_trunk` in `crates/cli/tests/e2e/example_scripts.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** None.

# `draft-runner` fell silent when its first cache stopped

Tier 3. Cases: `use-draft-runner-falls-silent-with-the-first-cache`.

**How it showed.** The first of two caches stopped. The runner stayed alive, tested nothing and printed nothing.

**Cause.** The script watched only the first URL, and swallowed every error of that watch.

**Fix.** The script takes the next URL whenever a stream ends, and ends each stream after 30 s in case its server hangs. It exits on an error that is not retryable.

**Test.** `the_draft_runner_goes_on_with_another_cache_and_exits_without_a_token` in `crates/cli/tests/e2e/example_scripts.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** An event may wait a second while the runner reconnects.

# A delayed land outlived its window if the clock was ahead

Tier 1. An independent test of working copies found it.

**How it showed.** With the client's clock 15 s ahead, a request that was held for 16 s landed a commit that had been amended offline. The command had warned of that.

**Cause.** [The first window](../395-a-land-that-expires.md) went by the client's clock.

**Fix.** The client [asks a replica for its time](../425-a-lands-window-goes-by-a-replicas-clock.md) before it sends the first copy, and never reads its own wall clock.

**Cost.** Each land from a working copy makes one more small request to a replica. That request writes nothing to the log.

**Test.** `a_delayed_request_expires_although_the_users_clock_is_ahead` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`.

# A commit that was amended offline landed from a delayed request

Tier 1. An independent test of the clients found it.

**How it showed.** A land was held up and interrupted. The user, now offline, amended a secret out of the commit. The request then arrived, and landed the secret.

**Cause.** An offline command cannot withdraw a land, and a request stayed valid for ever.

**Fix.** [Each copy of a land expires](../395-a-land-that-expires.md), and an offline command waits for that. The command still warns, because it cannot know whether the land had arrived before.

**Cost.** Such a command takes 7 s instead of 3 s. A land is sent twice if it takes over 5 s to reach a replica, or if the machine's clock is off by more than a few seconds.

**Test.** `a_delayed_request_does_not_land_what_was_amended_out_offline` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`.

# A stolen cookie could read for as long as its token lasted

Tier 2. It has no case.

**How it showed.** The design notes admitted it. After signing out, a copy of the cookie stayed valid until its token ended, which is a year by default.

**Cause.** Only the browser enforced the cookie's lifetime.

**Fix.** The encrypted cookie holds the time at which its session ends, 12 hours after signing in, and the node checks it. Signing out still does not end a copy sooner, because nodes keep no record of sessions.

**Test.** `a_copy_of_a_cookie_ends_long_before_its_token` in `crates/cli/tests/e2e/clocks.rs`. It failed without the fix.

**Attempt to break it.** An independent review tried to renew a session with nothing but the cookie, by four methods on `/sign-in`. Each was refused.

**Cost.** People sign in every 12 hours and not every 30 days, and once after the upgrade.

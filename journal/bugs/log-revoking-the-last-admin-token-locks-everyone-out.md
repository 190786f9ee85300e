# After the last admin token was revoked, no token could be created

Tier 2. Cases: `log-revoking-the-last-admin-token-locks-everyone-out`.

**How it showed.** After `token revoke admin`, even a token that `init` had just signed was refused. A cache that was added again under a revoked name, and the link that `up` prints, got void tokens in the same way.

**Cause.** A token that is signed with the folder's key has the serial 0, and a revocation covers all earlier serials of a name.

**Fix.** `init` signs a further admin token under a new name. A new cache or gateway, and the link of `up`, get a token from the running cluster if it refuses the signed one.

**Test.** `the_owner_of_the_folder_gets_an_admin_token_after_revoking_the_last`, `a_cache_that_returns_under_a_revoked_name_gets_a_valid_token` and `the_link_to_the_web_view_works_after_an_earlier_link_was_revoked` in `crates/cli/tests/e2e/cluster_folder.rs`. All failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault. A second review revoked the only admin token three times in a row, each time the one that `init` had just signed. Each revoked token was refused, and each new one could create a token.

**Cost.** None.

# A delayed request landed a secret that had been amended out

Tier 1. Cases: `wc-amended-out-secret-lands-from-a-delayed-request-after-a-change-of-token`. Found by an independent test of the clients.

**How it showed.** A land was held up and interrupted, and its commit was amended. The request then landed the old version, if it arrived before the next `pull`, or if the token had changed.

**Cause.** The withdrawal waited for the next command that needs the cluster. It was bound to the token's name, and its failure looked like its success.

**Fix.** [The command withdraws the land at once, with any token that may land](../335-withdrawing-at-once.md). So does `draft abandon` in the working copy. A land that is sent again and refused is withdrawn before it is forgotten.
If the cluster does not confirm a withdrawal, the user is told that the commits can still land.

**Cost.** One more log entry and one read in such a command. Offline it waits for the usual deadline. Nothing can stop a request below feature level 6.

**Test.** `a_delayed_request_does_not_land_what_was_taken_back_with_any_token` and `a_land_that_cannot_be_withdrawn_is_said_to_be_able_to_land` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`. Both failed before the fix.

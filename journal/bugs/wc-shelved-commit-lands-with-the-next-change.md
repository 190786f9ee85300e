# An unanswered land was sent again after its commits were taken back

Tier 1. Cases: `wc-shelved-commit-lands-with-the-next-change`, `wc-secret-that-was-amended-out-lands-after-an-outage`.

**Found by** an independent test of working copies.

**How it showed.** `land` exited 75 in an outage. The user shelved the commit, or amended a secret out of it. The next `land` landed the old commit first.

**Cause.** The saved request was sent again whatever had become of the stack.

**Fix.** An operation that changes or removes a sent commit marks the request as withdrawn. The next command that needs the trunk has the log refuse the request, and then asks whether it had landed. See [the decision](../300-withdrawn-work.md).

**Cost.** Every land's log entry now names its attempt. A withdrawal adds one row to the state.

**Test.** `an_unanswered_land_is_not_sent_again_once_its_commits_are_taken_back` in `crates/client/working-copy/tests/working_copy/withdrawing.rs`, and `a_copy_of_a_withdrawn_land_is_refused` in `crates/server/node/tests/replicas/validation.rs`.

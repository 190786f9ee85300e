# A commit landed after `undo`, because its submit still waited

Tier 1. Case: `use-undo-leaves-a-waiting-submit-that-lands`.

**Found by** an independent test of a week's ordinary work.

**How it showed.** After `submit --wait`, `undo` removed the commit. An approval then landed it. `drop`, `shelve` and `commit --amend` did the same.

**Cause.** The working copy knew nothing of the submit.

**Fix.** `submit` leaves a note, and an operation that takes back that commit or one beneath it cancels the submit first. See [the decision](../300-withdrawn-work.md).

**Cost.** Those commands need the cluster for a submitted commit.

**Test.** `taking_a_commit_back_cancels_its_waiting_submit` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`.

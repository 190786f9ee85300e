# A file that the user had put back after a killed pull was deleted again

Tier 2. Cases: none.

**How it showed.** An independent review killed a pull just before its last save, and put a deleted file back. `status` deleted it again, and said nothing.

**Cause.** A plan empties its slots before that save, and an empty slot means that a deletion has yet to be made.

**Fix.** Before it empties any slot, the plan records that all its steps have been made.

**Test.** `a_file_that_is_put_back_after_a_killed_pull_has_deleted_it_is_kept` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed without the fix.

**Attempt to break it.** An independent review killed `revert --all` and `pull` at 16 points in each kind of working copy, and edited a file afterwards. Every edit was kept. By reading, it found no way for one plan's record to count for the next plan.

**Cost.** None.

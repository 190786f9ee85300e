# A copied working copy reported a land that did not happen

Tier 1. Cases: `wc-copied-working-copy-reports-a-land-that-did-not-happen`.

**How it showed.** A working copy was copied, and the original's commit landed and was backed out. The copy pulled, said "Landed as 2" and emptied its stack, although the head lacked the change. An amended copy could not land at all.

**Cause.** `pull` looked up only the commits that it had sent as drafts. `land` accepted a number at or below its own base as the answer.

**Fix.** `pull` looks up the change id of every commit, drops the part that has landed, and keeps the rest under a new id. A commit whose id landed at or before the base gets a new id. `land` treats a number at or below the base as `change_id_reused`.

**Test.** `a_pull_drops_what_a_copy_of_the_working_copy_has_landed_and_keeps_the_rest` in `crates/cli/tests/e2e/working_copy/landed.rs`, and `a_commit_whose_id_landed_before_its_base_lands_only_under_a_new_id` in `crates/client/working-copy/tests/working_copy/interruptions.rs`. They failed without the fix.

**Attempt to break it.** An independent review amended the landed file itself, and landed a later commit without the one beneath it. Both brought a backed-out change back; see [that bug](wc-pull-replays-a-landed-change-that-was-backed-out.md).

**Cost.** `pull` makes one confirmed request for each local commit, even if the head has not moved.

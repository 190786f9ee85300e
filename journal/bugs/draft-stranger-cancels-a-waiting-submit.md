# A stranger could cancel a waiting submit by replacing it

Tier 2. Cases: `draft-stranger-cancels-a-waiting-submit`.

**How it showed.** A stranger who may not cancel Ada's submit submitted the draft too, and cancelled that submit. The approved draft never landed.

**Cause.** Any waiting submit replaced the one before it, and any rebase cancelled it.

**Fix.** While a submit waits, another waiting submit or a rebase is `stale` unless the caller may cancel that submit. From feature level 3 the log decides the race between two submits in the same way. A new version by a stranger still cancels the submit, as it must.

**Test.** `a_stranger_cannot_end_a_waiting_submit_by_another_submit_or_by_a_rebase` in `crates/cli/tests/e2e/review/waiting.rs`. It failed without the fix. `a_strangers_submit_that_loses_a_race_does_not_replace_the_submit_that_waits` in `crates/server/state/tests/rule/drafts.rs` covers the race.

**Attempt to break it.** An independent review read the fix, and the fault suite's new rule for a `stale` rebase, which accepts that answer only while another person's submit waits. A direct land of the top draft's files also ends the wait, and [was reported as success](draft-submit-says-landed-without-the-drafts-beneath.md). The test of the race failed without the fix.

**Cost.** A reviewer cannot rebase a draft whose submit waits.

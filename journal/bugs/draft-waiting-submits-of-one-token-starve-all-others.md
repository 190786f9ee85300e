# The waiting submits of one token starved all others

Tier 2. Cases: `draft-waiting-submits-of-one-token-starve-all-others`.

**How it showed.** One token kept 150 submits waiting, and voted three times a second. Another person's approved draft had not landed after 30 s.

**Cause.** The leader always took the smallest due id, and each vote made all 150 due again.

**Fix.** Submitters take turns, each in the order in which their drafts became due. One submitter gets at most 8 of the 16 places.

**Test.** `the_many_submits_of_one_person_leave_a_place_for_another` and `a_draft_that_keeps_becoming_due_does_not_overtake_the_others` in `crates/server/replica/src/service/drafts/agenda.rs`.

**Attempt to break it.** An independent review read the agenda for lost wake-ups, and found none. Both tests failed without the fix.

**Cost.** One person's waiting submits land 8 at a time instead of 16.

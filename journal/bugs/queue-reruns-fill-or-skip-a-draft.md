# The queue's reruns filled a draft, or did not come

**Who found it.** An independent test with large input.

**How it showed.** About twenty candidates filled a draft for good (`stress-queue-reruns-fill-a-draft-for-good`). An entry stayed `passed` on a candidate that held a cancelled entry (`stress-queue-keeps-an-obsolete-candidate-as-passed`).

**Why.** Events that others caused counted against the draft's room. And any look at an entry cleared its mark as disturbed, even a look that had begun before the mark.

**The fix.** From feature level 6 on, the queue's events, renewals and the first result of each required run take no room. Only a look that began after the last disturbance clears the mark.

**The test.** `the_runs_that_the_queue_asks_for_take_none_of_a_drafts_room`, and `an_entry_that_is_disturbed_during_a_look_stays_disturbed_until_the_next_one`.

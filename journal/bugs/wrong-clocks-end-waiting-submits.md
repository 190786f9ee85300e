# A leader's wrong clock ends waiting submits (partly open)

Tier 3. Cases: `draft-clock-that-is-ahead-cancels-a-waiting-submit` and `draft-run-that-begins-under-a-slow-clock-is-ejected-early`.

- **Found by:** a reading of the code of the merge queue.
- **How it showed:** A clock that was two hours ahead for seconds cancelled a submit whose token was good for an hour. A run that began under a clock two hours behind was ejected once that clock was right. Nothing lands wrongly, and a new submit works.
- **Cause:** The leader compares a token's expiry and a run's start with its own wall clock alone.
- **Fix:** The leader compares its wall clock with its monotonic clock. For ten minutes after a jump ahead, a submit whose token has expired only by that jump neither lands nor ends. A run that the leader itself has begun gets the length of such a jump added to its deadline.
- **Cost:** After a clock is rightly set forward, an expired submit is cancelled up to ten minutes late.
- **What is left:** A leader sees no jump that came before it led. Counting each run anew would lengthen every deadline at each change of leader. Only a comparison with the other replicas' clocks could tell more, and none was built.
  The cases `draft-leader-that-starts-with-a-fast-clock-cancels-a-submit` and `draft-new-leader-ejects-a-run-that-began-under-a-slow-clock` show that.
- **Tests:** `a_clock_that_jumps_past_a_tokens_expiry_neither_lands_nor_cancels_its_submit` and `a_run_that_begins_under_a_clock_that_is_behind_keeps_its_deadline`.

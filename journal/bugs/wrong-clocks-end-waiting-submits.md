# A leader's wrong clock ends waiting submits (open)

Tier 3. Cases: `draft-clock-that-is-ahead-cancels-a-waiting-submit` and `draft-run-that-begins-under-a-slow-clock-is-ejected-early`.

- **Found by:** a reading of the code of the merge queue.
- **How it showed:** A clock that was two hours ahead for seconds cancelled a submit whose token was good for an hour. A run that began under a clock two hours behind was ejected once that clock was right. Nothing lands wrongly, and a new submit works.
- **Cause:** The leader compares a token's expiry and a run's start with its own wall clock alone.
- **Fix:** None has been built. A leader cannot tell by itself which of two times is wrong. Counting each run anew by the monotonic clock would lengthen every deadline at each change of leader.

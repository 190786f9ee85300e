# A deadline from a wrong clock held up the queue

**Who found it.** An independent test of the replicas under faults.

**How it showed.** A candidate was made while the leader's clock was eight hours ahead. Its deadline of 5 s was still hours away after the clock was corrected.

**Why.** The deadline counted from the stored time of the candidate, even if that lay in the future.

**The fix.** The leader records such a time again as the present.

**The test.** `a_deadline_from_a_clock_that_was_ahead_does_not_outlast_its_correction`.

# A retried submit hid its conflict

**Who found it.** An independent test of the replicas under faults.

**How it showed.** Under a queue, the retry of a conflicting submit got `policy` with no paths.

**Why.** The earlier refusal was noticed before the stack was merged with the head.

**The fix.** Only a stack that could land at once is stopped at that point. The log still refuses every late copy.

**The test.** `the_retry_of_a_conflicting_submit_names_the_conflict_again`.

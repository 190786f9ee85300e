# The queue landed a tree whose last result had failed

**Who found it.** An independent test of drafts and the queue.

**How it showed.** A check passed on a candidate, and failed on it while a block kept the entry outside. The tree landed on the pass.

**Why.** A result was dropped unless the draft had an entry, but the earlier results were kept.

**The fix.** From feature level 6 on, a result always replaces the kept result for its candidate, and counts while the submit waits outside.

An independent test of that fix found two gaps. A check that only a lower draft requires was recognised through the entry, so its failure was still dropped outside the queue; it is now recognised through the tested version. And a rerun on a replaced candidate hid another reporter's result on a newer one; the highest candidate now decides.

**The tests.** `a_rerun_on_a_replaced_candidate_hides_no_other_reporters_newer_result` and `a_failure_that_comes_while_the_entry_is_outside_replaces_the_pass`.

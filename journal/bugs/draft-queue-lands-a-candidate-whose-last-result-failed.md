# The queue landed a tree whose last result had failed

**Who found it.** An independent test of drafts and the queue.

**How it showed.** A check passed on a candidate, and failed on it while a block kept the entry outside. The tree landed on the pass.

**Why.** A result was dropped unless the draft had an entry, but the earlier results were kept.

**The fix.** From feature level 6 on, a result always replaces the kept result for its candidate, and counts while the submit waits outside.

**The test.** `a_failure_that_comes_while_the_entry_is_outside_replaces_the_pass`.

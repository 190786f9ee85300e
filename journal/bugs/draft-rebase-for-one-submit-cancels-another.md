# The server's rebase for one submit cancelled another

This also covers `draft-rebases-above-the-queue-cancel-each-other`.

**Found by** an independent test of the merge queue.

**How it showed.** Two waiting submits shared a lower draft. The server rebased it for one of them, and cancelled the other because "d6 beneath it has been replaced".

**Cause.** Outside a queue, a waiting submit followed a parent's rebase only if that parent had landed, and its own files lay under a queue.

**Fix.** From feature level 6, a draft's record says whether the server made its newest version, and a waiting submit follows every such clean rebase.
While the shared parent is open, the submit rebases only once it needs nothing else. Two submits that rebased at once would replace each other's parent after every land.

**Cost.** One optional field in a draft's record.

**Test.** `the_servers_rebases_of_a_shared_parent_end_no_waiting_submit`.

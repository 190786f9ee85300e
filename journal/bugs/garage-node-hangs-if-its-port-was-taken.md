# `scripts/garage up` hung on a node whose port had been taken for a moment

Tier 3. It has no case.

**How it showed.** The test `snapshots_carry_the_contents_that_the_store_could_not_take` failed once, on a machine that ran other clusters too. One Garage node answered "No handler / shutting down" for two minutes. The start of its log was not kept, so the cause below is likely and not certain.

**Cause.** A Garage node that cannot bind its S3 port begins to shut down, and never exits. Holding that port for four seconds made `up` hang with the same message in the logs.

**Fix.** While `up` waits, it restarts each node whose log says that a port was taken.

**Test.** `a_node_whose_port_was_taken_for_a_moment_still_comes_up` in `crates/cli/tests/e2e/garage.rs`. The same steps, run by hand, hung without the fix.

**Attempt to break it.** An independent review read the script and the test, and found nothing. Only the log since a node's last start is searched, so an old message restarts no healthy node. A port that stays taken ends in an error after two minutes.

**Cost.** None.

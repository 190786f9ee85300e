# An offline `undo` of a pull waited for 8 s

Tier 3. An independent test of the clients found it.

**How it showed.** With an edited file and no cluster, `undo` took 8 s before it succeeded.

**Cause.** It asked for that file's history with the usual retries, although it can do without.

**Fix.** It first asks for the head, with the deadline of other optional requests, which is 2.5 s.

**Cost.** One more request if files have been edited since the pull.

**Test.** `undo_asks_nothing_of_a_cluster_that_does_not_answer_soon` in `crates/client/working-copy/tests/working_copy/identity.rs`.

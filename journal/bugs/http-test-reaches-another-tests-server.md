# A test of failover could reach another test's server, and then failed by chance

Tier 3. It has no case.

**How it showed.** `with_no_node_to_answer_a_call_ends_as_retryable` failed once in a run of its package. With 60 copies running at once, it failed 67 of 2,000 times with "the token was not signed by this cluster".

**Cause.** The test stops a server, but the relay in front of that server went on connecting to its port. The system gave the free port to the server of another test. `shutdown_ends_streams_and_lets_a_request_finish` had the same flaw.

**Fix.** Each server in `crates/server/http/tests/server/rig.rs` listens on a loopback address of its own, so no other test can take its port. No assertion has changed.

**Test.** Both tests then passed 300 times, with 30 copies running at once.

**Attempt to break it.** At first the relay closed each new connection once its server had been told to stop. We read that the tests would then pass even if a stopped server went on serving, so we replaced that with the fix above. We also read how the other tests choose ports, and found no sibling. They keep their sockets, use an address of their own, use port 1, or take ports below the kernel's ephemeral range. A third person read the final rig. Only the server's address differs from 90c934e, so its tests are as strict as they were.

**Cost.** None.

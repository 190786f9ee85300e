# A test of failover could reach another test's server, and then failed by chance

Tier 3. It has no case.

**How it showed.** `with_no_node_to_answer_a_call_ends_as_retryable` failed once in a run of its package. With 60 copies running at once, it failed 67 of 2,000 times with "the token was not signed by this cluster".

**Cause.** The test stops a server, but the relay in front of that server went on connecting to its port. The system gave the free port to the server of another test. `shutdown_ends_streams_and_lets_a_request_finish` had the same flaw.

**Fix.** The relay in `crates/server/http/tests/server/rig.rs` closes each new connection once its server has been told to stop. The client sees the same as when the port is closed. No assertion has changed.

**Test.** Both tests then passed 1,000 times, with 60 copies running at once.

**Attempt to break it.** None yet.

**Cost.** None.

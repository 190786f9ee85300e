# A repeated request for an override gave up a survivor that had answered

Tier 2. Cases: `log-repeated-override-gives-up-a-survivor-that-answered`.

**How it showed.** Two of five replicas survived, and only one of them held the last five lands. Both crashed while the other one ran `cluster accept-data-loss`, and only that one returned. The command reported success, and the five lands were gone. Commit ad0f2c6e does the same.

**Cause.** The command repeated its request by itself when its connection broke. The replica [remembers who has answered](an-override-gives-up-a-survivor-that-answered-its-survey.md) only within one request. So the second request took the silent survivor for a lost one.

**Fix.** The client first asks for a status, with the usual retries and failover, to find a node that answers. It then sends the request to that node once. If no answer arrives, the command exits 1, and tells the operator to check that there is no leader and that every survivor is up. If the node answers that it is unavailable, the command exits 75 with the same advice, and does not repeat the request either. A regional cache forwards the request with the same code. An older command or cache still repeats it.

**Test.** `the_override_passes_over_a_dead_node_but_is_not_repeated_after_a_lost_answer` in `crates/cli/tests/e2e/operations.rs` breaks the connection in place of the answer. It failed when the client sent this request like any other. The case holds.

**Attempt to break it.** An independent review ran the command directly and through a regional cache, against new replicas and against those of commit ad0f2c6e. It got through at the first try in all 24 runs that began just after the survivor had been started. It also passed over two frozen nodes at the start of its list. After a failure of the blob store it exited 75, and a second run succeeded. When both survivors of five crashed during the request, it exited 1, and a second run kept every land. The command of ad0f2c6e did the same through a new cache. One such run through a cache of ad0f2c6e failed before the crash, so it showed nothing about that cache's repeats. The review also read every caller in the tests, cases and checks, and found none that relied on the retries. Each either repeats the command itself, expects a refusal, or waits for the survivor's status, which a replica serves only once it has opened its state. The only finding is that [an error through a cache gives its advice twice](use-override-through-a-cache-gives-its-advice-twice.md).

**Cost.** The command takes one more round trip. After a passing failure, such as one of the blob store, the operator must run it again. If the node freezes during the request, the command waits up to 75 s.

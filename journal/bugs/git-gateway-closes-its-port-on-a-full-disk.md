# A Git gateway with a full disk refused connections

Tier 3. Cases: `git-gateway-closes-its-port-on-a-full-disk`.

**How it showed.** An independent check filled a gateway's disk. Clients got no answer, where a retryable error is promised.

**Cause.** The gateway could not start without a database, so it closed its port between its attempts. It also closed the port for a moment whenever it started afresh.

**Fix.** The gateway starts without a database, and tries each second to make one. Until then it reports that it is not ready, and answers Git with 503. While it starts afresh, it keeps its listening socket, so new connections wait for the next server.

**Test.** `a_gateway_whose_disk_is_full_waits_for_room_and_goes_on` in `crates/cli/tests/e2e/git_gateway/node.rs`. Its new step failed without the fix. `a_gateway_keeps_its_port_open_while_it_starts_afresh` in the same file failed against the program of 978f3a5.

**Attempt to break it.** An independent review read the fix and ran its test, and found no fault. The test has only gained a step, so it is as strict as before. Nobody has yet tried to break the keeping of the socket.

**Cost.** A connection that arrives during a restart can wait for up to 5 s, while the old requests finish.

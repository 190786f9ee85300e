# A Git gateway with a full disk refused connections

Tier 3. Cases: none.

**How it showed.** An independent check filled a gateway's disk. Clients got no answer, where a retryable error is promised.

**Cause.** The gateway could not start without a database, so it closed its port between its attempts.

**Fix.** The gateway starts without a database, and tries each second to make one. Until then it reports that it is not ready, and answers Git with 503.

**Test.** `a_gateway_whose_disk_is_full_waits_for_room_and_goes_on` in `crates/cli/tests/e2e/git_gateway/node.rs`. Its new step failed without the fix.

**Attempt to break it.** An independent review read the fix and ran its test, and found no fault. The test has only gained a step, so it is as strict as before.

**Cost.** None.

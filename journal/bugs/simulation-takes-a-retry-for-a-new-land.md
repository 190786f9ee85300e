# The simulation took the answer to a retry for a land without a majority

Tier 3.

**How it showed.** After a change that only shifted the timing, four scripted tests failed in `assert_no_lands`. In each, land 43 had been sent before the fault and applied by a replica, and was acknowledged up to 0.8 s after the fault.

**Cause.** The fault kept the verdict from reaching the client, which retried. The retry of a landed change needs no majority. The check excused such a retry only if the simulation itself had dropped the first answer. In one test there was no retry: a follower had the verdict of a leader that was then killed, and waited its usual 100 ms to apply the land.

**Fix.** The check also excuses an acknowledgement if a running replica had applied that very land within the first 100 ms, and the client sent it again after the fault. It also excuses a land that a process had applied, under the same number, when it was killed. A land that is decided after the fault is still counted.

**Test.** `without_a_majority_every_request_fails_within_five_seconds` in `tools/simulation/tests/simulation/availability.rs` is one of the four.

**Attempt to break it.** An independent review found both excuses too wide, because a land that was applied without a majority in the first 100 ms met them. A retry is now excused only if its land was applied before the fault, or is in the logs of a majority. A killed process excuses no retry. `a_land_without_a_majority_is_noticed` plants a leader that takes silence for an acknowledgement, and the check catches it. A second review read the repaired check beside that of commit a0f6f1e. It excuses more acknowledgements, but only those of lands that were applied before the count began, or that a majority held within its first 100 ms.

**Cost.** None.

# Programs of release 0.1.0 escaped the later rules

**Who found it.** The simulation, with seed 8013211, and a review of the exceptions in the manual.

**How it showed.** A land that a policy had refused could land later, if it came from a command of 0.1.0 or during an upgrade from it.
A node cache of 0.1.0 never erased a purged content, and its command never searched a change for refused contents before the upload.

**Why.** The log stops a late copy of a refused land by its `retry_id`, which those commands do not send. Below feature level 5, a replica also gave the refusal without recording it.

**The fix.** Nodes serve only protocol version 6 and later, so such a program is told to upgrade. A refusal that the log cannot record is no longer given: the caller gets a retryable error.
The fallbacks for nodes of 0.1.0 are gone too. Three of them took "unsupported" for "there are none": for tombstones, for branches and for the age of revocations.

**The cost.** A cluster of 0.1.0 must pass through 0.2.0, or stop all its nodes for the upgrade. Its data still opens.

**The test.** `a_command_of_the_first_release_is_told_to_upgrade`.

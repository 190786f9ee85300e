# An override gave up a survivor that had answered its survey

Tier 2. It has no case.

**How it showed.** Two replicas survived, and only one of them held the last five lands. That one was killed or paused one or two seconds after `cluster accept-data-loss` had begun on the other. The command reported success, and the five lands were gone.

**Cause.** The override [remembered a log](an-override-that-starts-over-gives-up-a-replica-that-answered.md) only once it began to stop a majority, which it never does for a sole voter. Before that, it surveys the replicas twice, and each round waits for the silent ones. It threw away the answers of the first round. An error after the second round was retryable, so the command sent a new request, which knew of no answers.

**Fix.** The override remembers the best log that any replica has reported in any round, and never goes on from an older one. The replica itself repeats each attempt that fails after the survey, and the last error is final. A survivor that has not answered at all still counts as lost, as the command's help says. The memory belongs to one request. So it is gone if the replica that runs the override fails too, and the command then reaches a replica again.

**Test.** `an_override_does_not_give_up_a_survivor_that_falls_silent_during_its_survey` in `tools/simulation/tests/simulation/overrides.rs` failed without the fix. Four runs of real processes all lost the lands before the fix, and none did after it.

**Attempt to break it.** An independent review ran clusters of three and five. During the override, the better survivor died for good, returned after 4 s, or returned only after the command had failed. In another run, the blob store could not record the loss. Each failure ended with a second run of the command, after which the cluster took lands. Lands were lost only if their survivor stayed dead. When the chosen survivor lost its disk just before its order, the command reported success, but no leader was elected until a second run. Commit ad0f2c6e also elects none then, and the guide says to run the command again. [A crash of both survivors still lost lands without a warning](log-repeated-override-gives-up-a-survivor-that-answered.md), which is fixed.

**Cost.** If the better survivor really dies during the override, the command fails after about 16 s, and the operator must run it again. If the blob store can be read but not written, the command now exits 1 instead of 75.

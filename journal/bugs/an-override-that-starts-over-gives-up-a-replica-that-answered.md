# An override that started over gave up a replica that had just answered

Tier 2. It has no case.

**How it showed.** All three replicas answered `cluster accept-data-loss`, and only one of them held the last five lands. That replica was killed or paused just after the survey. The command reported success, and the five lands were gone. The same happened with two survivors, of which the other became the sole voter.

**Cause.** The first attempt failed, and the next one made a new survey, without the replica. The replica that runs the override [starts over by itself](log-two-overrides-at-once-stop-the-survivors.md), and ruled out only a sole voter. Its last error was retryable, so the command sent a new request, which ruled out nothing. Commit ad0f2c6e loses the lands in this second way.

**Fix.** A later attempt never goes on from an older log than an earlier attempt chose. If the last attempt fails too, the error is not retryable, so the operator decides. A replica that falls silent before the first survey still counts as lost, as the command's help says. So did one that fell silent before any replica had been stopped.

**Test.** `an_override_that_starts_over_does_not_give_up_the_best_log` and `an_override_that_starts_over_does_not_give_up_its_majority` in `tools/simulation/tests/simulation/overrides.rs` both failed without the fix. The second used to expect the retryable error. Six runs of real processes lost the lands four times before the fix, and never after it.

**Attempt to break it.** An independent review ran clusters of three and five, and killed or paused the best survivor before any replica had been stopped. [The lands were lost in all four runs](an-override-gives-up-a-survivor-that-answered-its-survey.md), which is fixed. It read the change to `an_override_that_starts_over_does_not_give_up_its_majority`, and found the test as strict as before.

**Cost.** An override that fails four times exits 1 instead of 75. If a survivor really dies during the override, the operator must run the command again.

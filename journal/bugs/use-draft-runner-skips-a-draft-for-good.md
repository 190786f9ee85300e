# `draft-runner` skipped a draft whose result it could not report

Tier 3. Cases: `use-draft-runner-skips-a-draft-for-good`.

**How it showed.** The runner's token was revoked during a job. After a restart with a new token, the draft never got its check.

**Cause.** The script recorded an event as handled whatever its commands had returned.

**Fix.** The script moves on only after a reported result, or if the version can never get one. Any other failure ends it.

**Test.** `the_draft_runner_repeats_a_job_whose_result_it_could_not_report` in `crates/cli/tests/e2e/example_scripts.rs`. It failed without the fix.

**Attempt to break it.** An independent review found that the fix stopped the runner for good at a draft that had been abandoned, or whose policy gives a check of that name to another runner. The script now passes over both, and `the_draft_runner_passes_over_drafts_that_cannot_take_its_result` failed without that. A runner whose token has the wrong name therefore passes over every draft, with a message for each. A second review read that repair, and found no fault.

**Cost.** None.

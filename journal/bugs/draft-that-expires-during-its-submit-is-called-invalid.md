# A draft that expired during its submit got the wrong error

Tier 3. It has no case.

**How it showed.** The test `collecting_garbage_under_faults_loses_nothing_and_keeps_nothing_else` failed once on a loaded machine. A submit got `invalid`, with "the content was not sent with the change", where `expired` was due.

**Cause.** The submit checked that the draft was live, and read its contents later. In between, the week closed and its contents were deleted.

**Fix.** After a land is refused as invalid, the submit confirms the state and judges the draft once more.

**Test.** `a_draft_that_expires_during_its_submit_is_called_expired` in `crates/cli/tests/e2e/garbage.rs`. It failed without the fix, with the same error.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** A submit that is invalid is tried twice.

# A submit reported the land of somebody else's version as its own

Tier 1. Cases: `draft-submit-says-landed-for-a-version-that-did-not-land`.

**How it showed.** Another token replaced a draft's files and landed them. `submit d1`, a running `submit d1 --follow` and the HTTP submit all answered that the draft had landed. The review page also tagged a replaced parent as landed.

**Cause.** Any land under the draft's change id counted as success.

**Fix.** A submit of a landed draft succeeds only if the named version or its clean rebase landed, and is `stale` otherwise. `--follow` sends the submit again once it sees the land. The page names the version that replaced a parent.

**Test.** `a_submit_does_not_report_the_land_of_another_version_as_its_own` in `crates/cli/tests/e2e/review/hostile.rs`. It failed without the fix. `a_parent_that_was_replaced_is_not_said_to_have_landed` in `crates/cli/tests/e2e/web/review.rs` covers the page, and `follow_fails_if_another_version_lands` in `crates/cli/tests/e2e/review/waiting.rs` covers the command.

**Attempt to break it.** An independent review found that [the drafts beneath were not compared](draft-submit-says-landed-without-the-drafts-beneath.md). The test of `--follow` could pass without the fix by chance. It now pauses the command, and failed without the fix.

**Cost.** None.

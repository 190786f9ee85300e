# The review page of an expired draft failed

Tier 3. Cases: `draft-review-page-of-an-expired-draft-is-lost`.

**How it showed.** Once an expired draft's contents were deleted, its page answered 503 and showed no comments.

**Cause.** The page handled the error `expired`, but it read the file list and the contents directly, and neither read tests for expiry.

**Fix.** The page first asks whether the shown version, or the one that it is compared to, has expired.

**Test.** `the_review_of_an_expired_draft_is_still_shown` in `crates/cli/tests/e2e/web/review.rs`. It failed without the fix.

**Attempt to break it.** An independent review opened five pages after the contents were deleted: old versions, comparisons with an expired version, a reopened draft and a child. Each showed its comments.

**Cost.** The page loads the version's overlay, which nodes cache.

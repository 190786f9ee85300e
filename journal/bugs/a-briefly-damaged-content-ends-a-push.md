# A push that reused a briefly damaged content was refused for good

Tier 3. It has no case.

**How it showed.** While the blob store held damaged bytes, a `git push` that named such a content got a final refusal. The damage was undone seconds later. By the code, a waiting submit was cancelled in the same way.

**Cause.** The replica reported a lost or damaged content as a fault of the request, although a read of that content is retryable.

**Fix.** The error is now retryable, and asks for the contents. `land`, `submit` and a Git gateway send them from a cache, which repairs the blob store. A content may be lost for good, so a working copy that cannot send it does not keep its commits frozen.

**Test.** `a_pushed_rename_repairs_a_damaged_content_from_the_cache` and `a_land_of_a_content_that_nobody_has_may_be_retried_and_does_not_freeze_the_stack` in `crates/cli/tests/e2e/git_gateway/reused_contents.rs`. Both failed against a binary without the fix. `a_land_cannot_name_a_content_that_the_store_has_lost_or_damaged` now expects the retryable error.

**Attempt to break it.** An independent review ran a submit of a content that stayed damaged. The command exits 75 and says how to repair the content. But [a waiting submit went on for ever without a word](a-waiting-submit-of-a-lost-content-never-ends.md).

**Cost.** The refusal comes only after the caller's retries. An older command keeps its commits frozen until the content is repaired.

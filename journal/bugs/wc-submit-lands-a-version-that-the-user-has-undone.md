# `submit` landed a version that a killed save had stored and the user had undone

Tier 1. Cases: `wc-submit-lands-a-version-that-the-user-has-undone`.

**How it showed.** `draft save` of a mistake was killed after the server had stored it. The user undid the mistake, `status` said that the commit was saved, and `submit` with no name landed the mistake.

**Cause.** `submit` compared the commit with the old record first. Only afterwards did it discover the unanswered save, and adopt that version as its own.

**Fix.** `submit` first brings the records up to date, and then requires every commit of the stack to be saved, and not only the newest. A commit does not count as saved while a save of other files is unanswered, which also corrects `status` and `draft take`.

**Test.** `a_submit_never_lands_a_killed_save_that_the_user_has_undone` in `crates/cli/tests/e2e/working_copy/landed.rs`. It failed without the fix.

**Attempt to break it.** An independent review took the fix out, and saw the test fail. It found that `submit` still landed the draft of an emptied commit; see [that bug](wc-submit-lands-the-draft-of-an-emptied-commit.md).

**Cost.** `submit` with no name reads each of the stack's drafts once more.

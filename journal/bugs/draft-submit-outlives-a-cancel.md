# A cancelled draft landed beneath another, and a stranger could end a submit

**Who found it.** An independent test of drafts and the queue.

**How it showed.** `submit --cancel` succeeded, and the submit of a draft above then landed the draft (`draft-cancelled-entry-lands-beneath-another`). A token that may not cancel a submit ended it by saving a version (`draft-strangers-save-cancels-a-waiting-submit`).

**Why.** Each rule looked only at the draft's own submit, and a save did not ask who may cancel.

**The fix.** The file `cancel.rs` finds all waiting submits that would land a draft. An author's cancel ends them all. Anybody else's cancel, save or rebase is refused unless they may cancel each. Each such request reads all waiting drafts.

**The test.** `an_authors_cancel_ends_the_submits_that_would_land_the_draft_beneath_them`.

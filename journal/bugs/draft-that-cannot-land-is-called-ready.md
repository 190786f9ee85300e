# A draft that could not land was called ready

**Who found it.** An independent test of the web view.

**How it showed.** A draft on a closed branch or with a purged file needed nothing, but its submit was refused (`draft-on-a-closed-branch-is-called-ready`, `draft-with-a-purged-file-is-called-ready`). A conflicting draft was told to submit again (`web-queue-offers-to-merge-a-conflicting-draft`).
The queue's rebase of a parent cancelled the submit of a draft above it that was under no queue (`draft-queues-rebase-cancels-the-submit-above`).

**Why.** The submit and the list of needs each had their own steps. Both asked whether a stack is under a queue before they followed rebased parents.

**The fix.** Both use `readiness.rs`, which follows rebases first and knows the lasting refusals. If a parent under a queue has landed as a rebase, the server rebases the waiting draft above it.

**The test.** `review::readiness`, and `a_draft_outside_the_queue_lands_after_the_queue_has_rebased_its_parent`.

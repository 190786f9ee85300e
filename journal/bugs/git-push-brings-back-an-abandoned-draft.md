# A push took in a lower draft that its author had not named

**Found by** a review of the earlier fixes.

**How it showed.** A push of a stack landed or reopened its abandoned lower draft. A push of the fetched top of a stack landed the drafts beneath it. After `--reset-author`, a push for review took them into the upper draft.

**Cause.** No check looked at the state of a lower commit's draft, or at the pushed commit unless it continued a draft. An author's own commit was taken for a deliberate squash.

**Fix.** Each of these pushes is refused. A squash must keep the lower draft's message. If both drafts edit one file, its lines tell whether the lower edit is still there.

**Cost.** Up to two calls to the replicas for each commit beneath the pushed one.

**Test.** `a_push_does_not_bring_back_an_abandoned_draft_beneath_its_commit` and `a_new_author_does_not_turn_a_fetched_stack_into_a_squash`

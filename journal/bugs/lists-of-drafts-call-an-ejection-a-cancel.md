# Lists of drafts called an ejection a cancel

**Found by** an independent test of the web view.

**How it showed.** `/drafts` and `draft list` said "submit cancelled" for a draft that the merge queue had ejected, as if a person had stopped it.

**Cause.** A draft's summary kept the event's reason, but not its cause.

**Fix.** The summary has the field `ejection_cause`, and both lists then say "ejected from the queue". It costs nothing else.

**Test.** `a_draft_that_was_ejected_for_a_conflict_needs_a_rebase`.

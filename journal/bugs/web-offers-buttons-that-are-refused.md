# The review page offered buttons that were refused

**Found by** an independent test of the web view.

**How it showed.** Colleagues were offered "Cancel the submit" and "Rebase", and got 403. The submitter's rebase left the queue without a word (`web-rebase-silently-leaves-the-queue`).

**Cause.** The page looked only at the token's role.

**Fix.** It also looks at the draft's authors, its submitter and the token's paths. A rebase of a submitted draft asks first.

**Cost.** The page reads the draft's file list for a token that is limited to paths.

**Test.** `a_queued_draft_has_only_the_buttons_that_its_reader_may_press`

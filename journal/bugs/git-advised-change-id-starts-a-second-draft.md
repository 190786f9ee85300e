# The advised `Change-Id:` line started a second draft

**Found by** an independent test of the Git connectors.

**How it showed.** A push advised ending the message with the id of a working copy's draft. The next push ignored that line, and its draft lacked a reviewer's block.

**Cause.** Only ids of 20 hexadecimal digits were looked up as drafts.

**Fix.** Every change id is looked up. If no line can lead to the draft, or the commit has another line, the push advises `-o replace`.

**Cost.** One more lookup for each commit.

**Test.** `the_advice_of_a_push_continues_a_draft_that_began_in_a_working_copy`

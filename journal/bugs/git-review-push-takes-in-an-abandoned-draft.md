# A push for review took in work that was withdrawn beneath its draft

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** The upper draft of a stack was fetched, amended and pushed. It took in the changes of the lower draft, which had been abandoned, or had landed without them (`git-review-push-brings-back-what-a-lower-draft-amended-out`). A submit then landed them.

**Cause.** The check took every lower draft that was not open for one that had landed in that very version.

**Fix.** A lower version's change counts as landed only if the land has it. The check also covers the stacks of the draft's earlier versions, because the commit may have been fetched before a rebase. It applies to somebody else's draft even if the commit has been given a new author.

**Cost.** Such a push reads the file lists of the landed drafts beneath it.

**Test.** `a_fetched_draft_does_not_take_in_what_was_withdrawn_beneath_it`

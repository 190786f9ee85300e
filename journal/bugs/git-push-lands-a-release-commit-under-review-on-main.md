# A push landed a commit that was under review for another branch

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** A version bump was pushed for review on a release branch. A fix on top of it was pushed to `main`, and both landed there.

**Cause.** A commit belonged to its draft's branch only once that draft had landed.

**Fix.** It belongs to that branch from the push for review on.

**Cost.** To move a stack that was pushed for the wrong branch, cherry-pick its commits, or push them one at a time.

**Test.** `a_commit_under_review_belongs_to_the_branch_of_its_draft`

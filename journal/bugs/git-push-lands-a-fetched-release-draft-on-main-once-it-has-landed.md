# A push brought a release's landed draft to the trunk

Tier 1.

**Found by** an independent test of the Git gateway.

**How it showed.** A user committed on top of a fetched draft for a release branch. After the draft had landed there, she rebased onto `main` and pushed, and the trunk got the release's version number.

**Cause.** The commit of a draft that had landed on any other branch counted as a backport.

**Fix.** Only a draft that has landed on the trunk counts so.

**Cost.** The fetched commit of a release's draft must be pushed alone to another branch. The commit of its land can still be cherry-picked beneath others.

**Test.** `a_draft_that_has_landed_on_a_release_branch_stays_off_the_trunk`

# A push landed a fetched draft whose address was replaced

Tier 1.

**Found by** a review of changed tests.

**How it showed.** After `git commit --amend --author` with the same name, a fetched draft landed beneath another commit.

**Cause.** The change that marked commits stopped the search for marked versions, and changed the test that showed it.

**Fix.** The search covers them again. It spares a commit that was itself pushed for review, or that its author has committed with other files than the version's, because a job makes such commits.

**Cost.** A commit with the name, the second and the subject of a version may be refused.

**Test.** `the_address_of_the_drafts_author_does_not_matter`

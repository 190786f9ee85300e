# A push brought along commits of another branch

**Found by** an independent test of the Git connectors.

**How it showed.** A fix was committed on top of a release's version bump, and pushed to `main`. Both commits landed if the gateway had rebased the bump, or if a load balancer sent the pack to a second gateway (`git-push-behind-a-load-balancer-lands-a-release-on-main`).

**Cause.** The guard knew only derived ids, and only on the branches that an earlier request had made this gateway derive.

**Fix.** Every push derives the branches first. The store keeps the pushed id of a rebased commit on each branch, and the guard applies to those ids in both directions. A commit that landed through review is known from [the record on the replicas](../305-git-ids-of-drafts.md).

**Cost.** The database has a new layout, so each gateway derives its folders once more after the upgrade. A push makes one more call to the replicas.

**Test.** `a_commit_that_landed_under_another_id_still_belongs_to_its_branch` and `a_gateway_that_gets_only_the_pack_of_a_push_knows_the_commits_of_other_branches`

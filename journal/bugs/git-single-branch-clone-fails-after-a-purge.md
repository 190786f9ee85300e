# A gateway guessed from its own memory what kind of client asked

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** After a purge, `clone --single-branch` failed, and so did a clone that reached two gateways. A fetch beside a clone with the same token could exit 0 without its refs. A branch at an old merge stopped every pull that reached two gateways (`git-old-release-branch-stops-pulls-behind-a-load-balancer`).

**Cause.** Each gateway kept its own notes about each token's clones.

**Fix.** [A clone carries a mark, and the replicas keep the remaining note.](../351-telling-a-clone-from-a-fetch.md)

**Cost.** Each fetch of a `/trunk.git` with imported merges makes one more call to the replicas. They keep one row for each token's name that has cloned it.

**Test.** `a_clone_is_known_by_its_own_request_at_any_gateway`, `a_pull_works_if_its_listing_and_its_pack_come_from_different_gateways` and `every_gateway_knows_which_boundaries_a_tokens_clones_have`

# Only the gateway that had served a draft knew its Git ids

**Found by** an independent test of the Git connectors.

**How it showed.** A push on top of a fetched draft landed that draft once the gateway's folder had been deleted. An older version could not be fetched through a load balancer (`git-fetch-of-an-older-version-fails-behind-a-load-balancer`), and a partial clone could not get its files from a new gateway (`git-partial-clone-lacks-an-older-versions-files`).

**Cause.** A gateway derives a draft only when a request names it, and nothing led from an id back to the draft.

**Fix.** [The replicas record the ids](../305-git-ids-of-drafts.md) before a client gets them.

**Cost.** One log entry for the first fetch of a version, and one for each push for review.

**Test.** `every_gateway_knows_a_draft_that_one_of_them_has_served`

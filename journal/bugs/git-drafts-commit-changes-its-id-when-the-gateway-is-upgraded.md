# A draft's commit changed its id when the gateway was upgraded

Tier 2.

**Found by** an independent test of the Git gateway and of imports.

**How it showed.** A draft that was saved while only the gateway ran 0.2.0 got another commit id later.

**Cause.** Versions were marked as soon as the replicas and the caches were upgraded.

**Fix.** If a gateway has offered a head before feature level 6, no version is marked until a new gateway has recorded an object. Gateways are upgraded together.

**Cost.** Versions stay unmarked until the first fetch of a draft or push for review after the upgrade. An old gateway that had never served a request is not noticed.

**Test.** `a_drafts_commit_keeps_its_id_when_the_gateway_is_upgraded_last`

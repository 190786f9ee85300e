# A landed draft had one copy after a restore

**Tier** 1. **Found by** an independent test of the operator's tools.

**How it showed.** A backup was restored into the store of a cluster of 0.2.0, with a new second store. A draft landed, and the status said that every content was in both stores. The first store was then lost, and the landed file went with the draft's week.

**Cause.** A week is [reopened](../391-reopened-weeks.md) in each store by itself, so only the first store gave the draft's content a permanent key. The land found that key, and took it for proof that both stores had the content.
Any key that another trunk had written into one store could mislead a land or a save in the same way.

**Fix.** If a land or a save finds a permanent key of which the replica has no record, it asks both stores. Unless both deliver the content within a second, it goes through the log like a staged one.

**Cost.** With two stores, each such content takes two more reads. Contents that have landed on the trunk, or that are only staged, take none.

**Test.** `a_land_relies_on_no_permanent_key_that_only_one_of_two_stores_has`.

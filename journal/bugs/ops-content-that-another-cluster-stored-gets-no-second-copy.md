# A content that another cluster had stored got no second copy

**Tier** 1. **Found by** an independent test of the operator's tools.

**How it showed.** A backup was restored into the store of a running cluster, with a new second store. Both clusters landed the same bytes, the restored one through a draft. That file was lost with the first store.

**Cause.** The land took the other cluster's key for proof that both stores had the content.

**Fix.** [Such a content goes through the log](mix-landed-draft-has-one-copy-after-a-restore.md).

**Test.** `a_land_relies_on_no_permanent_key_that_only_one_of_two_stores_has`.

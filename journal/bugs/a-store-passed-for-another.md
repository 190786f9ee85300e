# A blob store passed for another, or for a whole pair

A review of [the second blob store](../181-a-second-blob-store.md) added, replaced and removed stores by hand. Neither the simulation nor the fault suite does that.
The faults had one cause: a node believed that the stores in its configuration were the ones that had taken every write.

## A revoked token was served during the rollout

With the first store down, a revocation reached only the second. A cut-off cache that knew only the first kept renewing its lease there.
Now each store names its partner under `pairs/`, and a reader that lacks the partner gets no listing. Until those notes exist, a revocation needs both stores.
The test is `no_reader_misses_a_revocation_that_only_the_second_store_took`.

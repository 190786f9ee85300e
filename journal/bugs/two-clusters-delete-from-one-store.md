# Two clusters of one blob store deleted each other's contents

Tier 1. A review of the design found it. Cases: `draft-another-clusters-garbage-collection-deletes-a-draft`, `ops-restore-inherits-a-trial-clusters-purge` and `log-failed-listing-lets-a-purge-erase-another-clusters-file`.

**How it showed.** One cluster deleted the other's new draft as garbage. A purge in a trial cluster took a file from the real cluster's next restore.

**Cause.** Garbage collection ignored other trunks, and `restore` took over the tombstones of all. A first start also read the tombstones before it wrote its record, and so could miss a purge.

**Fix.** [Claims](../271-the-owner-of-a-blob-store.md). A first start claims the store before it reads the tombstones. A backup notes the trunks that wrote it, and a restore takes over only their tombstones and those that all claimants have.

**Cost.** After a restore into the old store, garbage stays until `purge forget-trunk`.

**Tests.** `only_the_trunk_with_the_last_claim_deletes_what_another_may_need` and `a_restore_has_the_later_purges_of_its_own_cluster_and_none_of_a_trial`. No test forces the race of the first start.

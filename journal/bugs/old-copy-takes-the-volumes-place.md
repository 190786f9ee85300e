# An old copy of the blob store took the volume's place

Tier 1. A review of the design and an independent test of access found it. Cases: `log-branch-lands-let-an-old-copy-take-contents` and `ops-repair-goes-into-an-old-copy-of-the-store`.

**How it showed.** While the store's volume was away, a land or a repair went into an old copy beneath the mount point. The land was unreadable once the volume was back.

**Cause.** Lands on branches renewed no seal. A copy with the newest seal could gain the next one. A new trunk ignored its predecessor's seal, and `restore` knew of none.

**Fix.** [Every dropped content is followed by a seal, and the replicas follow the volume](../272-following-a-volume.md). A new trunk requires its predecessor's seal. A repair asks the replicas for the seal, and reads their notes if their data folders are on its machine.

**Cost.** See that entry. A repair waits up to 2 s for replicas that are down.

**Tests.** `folder_volumes` among the end-to-end tests, and `after_a_loss_of_data_a_folder_needs_the_earlier_trunks_seal_or_one_of_its_successor`.

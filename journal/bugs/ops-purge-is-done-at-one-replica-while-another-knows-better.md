# A purge was done at one replica while another knew better

- **Found by:** an independent test of backups and purges.
- **How it showed:** A bucket went back to a copy from before a purge, and refused deletions. The first replica that was asked said "waiting". The others said "done".
- **Cause:** A missing tombstone was the only sign of an older store, and the first replica put the tombstone back before it tried to delete.
- **Fix:** After its deletions, each store gets the mark `erased/TRUNK/N`, where N counts the tombstones. The status needs that mark. It lies outside `revocations/`, because the leader copies that folder between two stores.
- **Cost:** One more listing for each erasure and each `purge status`. After an upgrade, old purges show as waiting until an upgraded replica has erased the store once.
- **Test:** `a_purge_is_not_done_because_an_older_store_has_got_its_tombstones_back`.

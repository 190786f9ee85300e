# A replica refused a blob store that was made anew while it was down

- **Found by:** an independent test of the blob store.
- **How it showed:** The store's volume was lost, and the operator made the folder anew as the guide says. A replica that was down kept refusing that folder.
- **Cause:** The empty subfolder `founders` was the only sign of the operator's decision, and the leader's next seal ended it.
- **Fix:** The leader leaves a mark with the number of that seal. A replica notes the newest mark together with the volume, and accepts a folder with a newer one. So the folder is refused again once it lies beneath a new volume, which a mark without a number would not achieve.
- **Cost:** One more listing for each seal, and for each check of the volume.
- **Test:** `a_folder_that_replaces_a_lost_volume_is_used_by_every_replica_until_a_new_volume_covers_it`.

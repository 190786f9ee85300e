# A restore lost the block of a name that had come back

**Tier** 1. **Found by** a review of what a backup keeps of names.

**How it showed.** Sam blocked a draft. His name was bound to another account, which withdrew its vote, and was then bound to Sam again. After the restore of a backup by a read token, the draft landed.

**Cause.** The backup's summary listed only accounts whose name had changed. So the restored cluster knew no name for the account that had blocked.

**Fix.** The summary also lists the present holder of each name that has had several.

**Cost.** One more entry in the backup's index for each such name.

**Test.** `a_block_outlasts_a_restore_after_its_name_was_given_away_and_back`.

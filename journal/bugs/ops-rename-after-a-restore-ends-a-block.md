# A rename after a restore ended a block

**Tier** 1. **Found by** an independent test of votes, names and restores.

**How it showed.** After the restore of a backup without the audit stream, an administrator bound a blocker's account to a new name. The draft landed.

**Cause.** The votes' events were read only if a name's history showed a move, and the restored cluster had no history.

**Fix.** The events are read for every draft that has had a block. A restore also records the name and the account of each block, so that the next backup keeps the rename.

**Cost.** Judging such a draft reads all its events.

**Test.** `a_block_outlasts_a_rename_after_a_restore`.

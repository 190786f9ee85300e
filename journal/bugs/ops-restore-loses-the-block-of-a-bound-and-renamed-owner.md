# A restore lost the block of a bound and renamed owner

**Tier** 1. **Found by** an independent test of votes, names and restores.

**How it showed.** Sam's name was bound before a backup with an admin token. He then blocked a draft and was renamed, and a read token backed up. After a restore, the draft landed.

**Cause.** The restore recorded the rename, and then raised the feature level. The raise replayed the older binding, which deleted that record.

**Fix.** The raise comes first.

**Cost.** None.

**Test.** `a_block_outlasts_a_restore_whose_audit_stream_ends_between_two_bindings`.

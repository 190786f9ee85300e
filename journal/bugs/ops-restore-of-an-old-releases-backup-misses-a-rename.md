# The restore of an old cluster's backup missed a rename

**Tier** 1. **Found by** a reading of the code.

**How it showed.** Under 0.2.0, Ada got the name `king` after the last backup with an admin token, and approved her own draft. A read token backed up. After a restore, the draft landed.

**Cause.** Such a backup cannot show whether its audit stream is whole, and the restore trusted that stream.

**Fix.** [The restore doubts the names that acted after the stream's end](../441-a-restore-doubts-what-its-backup-cannot-show.md).

**Cost.** Where people sign in, an administrator must give out those names again.

**Test.** `a_restore_without_a_summary_doubts_the_names_that_acted_after_its_audit_stream`.

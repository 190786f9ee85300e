# A restore missed a rename after the backup's last audit event

**Tier** 1. **Found by** a reading of the code.

**How it showed.** Ada got the name `king` after the last backup with an admin token, and approved her own draft. A read token backed up. After a restore, the draft landed.

**Cause.** A run with a read token copied the vote, but not the rename. The older audit stream explained both names, so the restore doubted neither. The block of a renamed owner was lost in the same way.

**Fix.** [Every run saves the renames](../389-a-backup-keeps-a-summary-of-names.md), whatever its token.

The backup of a cluster of 0.2.0 needed [another fix](ops-restore-of-an-old-releases-backup-misses-a-rename.md).

**Cost.** A read token can learn which names have belonged to one person. Each run reads two rows for each person.

**Test.** `a_rename_after_the_last_audit_event_of_a_backup_outlasts_two_restores`.

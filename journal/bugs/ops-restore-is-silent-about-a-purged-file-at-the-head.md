# A restore was silent about purges that came after its backup

Found by independent reviews of the design and of access. Cases: `ops-restore-is-silent-about-a-purged-file-at-the-head`, `ops-restore-of-an-older-backup-serves-a-purged-secret`.

**How it showed.** After a restore into the old blob store, the head had a purged file, and Git could not clone. After a restore into an empty store, the secret was served again. `restore` mentioned neither.

**Cause.** A purge may be newer than the backup. If the store knows it, the backup may end before the land that removed the file. If the store is empty, nothing that the restore can read knows of the purge.

**Fix.** `restore` names the purged files at the head of the trunk and of each open branch. It also says that later purges must be repeated. Nothing better is possible: the first would need a land that nobody made, and the second needs a fact that is in neither the backup nor the store.

**Cost.** None.

**Test.** `a_restore_names_the_purged_files_at_the_head_of_the_trunk_and_of_each_open_branch` in `crates/cli/tests/e2e/backup_faults.rs`.

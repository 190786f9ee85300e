# A backup exited 0, and its list of lost files still kept a restore from being whole

Tier 2. Cases: none.

**How it showed.** An independent review found two ways. After a lost content of a draft was repaired, `backup` copied it and exited 0, but a restore could still leave it out. After the program of a0f6f1e had extended a backup that listed a lost file, `backup` exited 0 and `restore` failed altogether.

**Cause.** A repair makes no land and no event, so the new index was only as far as the old one, and their checksums decided which counted. The older program drops the list of lost files when it rewrites `backup.json`.

**Fix.** Opening a backup checks each listed file, and drops from the list those that the backup has. An index that an older program has taken further inherits the list from the folder `index`.

**Test.** `a_content_that_a_later_backup_has_copied_is_restored_whichever_index_counts` and `a_lost_content_stays_known_when_an_older_program_extends_the_backup` in `crates/cli/tests/e2e/backups.rs`. Both failed without the fix.

**Attempt to break it.** An independent review read the fix, and found no fault in it. It also compared drafts, files and changesets before and after restores, in six runs of 450 random operations with backups by this program and by that of a0f6f1e, and they were equal. A further test showed that the older program [left out an author](git-older-backup-program-forgets-an-author.md) who had edited a draft through its parent, which is fixed.

**Cost.** Opening a backup looks for each lost file once.

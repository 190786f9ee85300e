# A backup's index could be overwritten by an older one, and had no checksum

Tier 1. Cases: `git-late-write-rolls-a-backup-back`, `git-overlapping-backups-lose-lands`, `git-verify-passes-a-damaged-backup-index`.

**How it showed.** A backup reported five lands. A write that a bucket carried out late, or a slower backup to the same folder, then took the backup back to an earlier number. One flipped bit in the index made a restore lose drafts, although `verify --backup` passed.

**Cause.** The index was the single file `backup.json`. The last write won, whatever it held, and nothing checked its bytes.

**Fix.** Each index is stored under a new name, `index/LAND-EVENT-WEEK-CHECKSUM`, and the furthest one counts. `backup.json` remains as a second copy for older programs. It counts only if it is further, or if the first copy is damaged. Both copies carry a checksum. An index without a checksum is refused if it has format 3 and no drafts, and `backup` refuses an index whose week is later than the cluster's.

**Test.** `a_late_write_of_an_earlier_index_does_not_roll_a_backup_back` and `damage_to_a_backups_index_is_found_and_its_other_copy_serves` in `crates/cli/tests/e2e/backups.rs`. Both failed against the program of a0f6f1e.

**Attempt to break it.** An independent review ran two of these backups and one of a0f6f1e in loops at one folder, under lands and draft saves, with weeks of one second. No restore gave fewer lands than a backup had reported, though a restore fails if a backup deletes an expired week beneath it. The review found that `restore` did not say when it had used the other copy of a damaged index, which it now does.

**Cost.** Each saved index takes a second write, a listing and a deletion, so a bucket must allow listing. An index that an older program wrote has no checksum until the next backup.

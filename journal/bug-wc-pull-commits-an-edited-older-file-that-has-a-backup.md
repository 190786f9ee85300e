# A backup made a stopped pull commit an edited older file

Tier 1. Cases: `wc-pull-commits-an-edited-older-file-that-has-a-backup`.

**How it showed.** During a stopped pull, a user copied a similar uncommitted file to a backup, edited the original, and deleted the conflicted file. The edited file landed as the conflicted file's new name.

**Cause.** [The pull](bug-wc-pull-drops-a-conflicted-file-moved-over-an-older-one.md) found the older content in the backup, and concluded that the older file had only been moved.

**Fix.** If the file at an older file's path has changed, the older content counts as possibly edited, even if another file holds it. The pull then refuses to guess.

**Test.** `an_edited_file_from_before_a_pull_stays_uncommitted_although_it_has_a_backup` in `crates/client/working-copy/tests/working_copy/resolutions.rs`. It failed before the fix, and the case holds.

**Attempt to break it.** None yet.

**Cost.** The pull also refuses if the user renames a similar older file and gives its name to the conflicted file. The test of that situation now expects the refusal first.

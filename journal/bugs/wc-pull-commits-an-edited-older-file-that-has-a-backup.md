# A backup made a stopped pull commit an edited older file

Tier 1. Cases: `wc-pull-commits-an-edited-older-file-that-has-a-backup`.

**How it showed.** During a stopped pull, a user copied a similar uncommitted file to a backup, edited the original, and deleted the conflicted file. The edited file landed as the conflicted file's new name.

**Cause.** [The pull](wc-pull-drops-a-conflicted-file-moved-over-an-older-one.md) found the older content in the backup, and concluded that the older file had only been moved.

**Fix.** If the file at an older file's path has changed, the older content counts as possibly edited, even if another file holds it. The pull then refuses to guess.

**Test.** `an_edited_file_from_before_a_pull_stays_uncommitted_although_it_has_a_backup` in `crates/client/working-copy/tests/working_copy/resolutions.rs`. It failed before the fix, and the case holds.

**Attempt to break it.** We ran 21 variants with the real program, and the first 15 of them also at ad0f2c6e. Each copied, moved or edited an older file, and deleted or renamed the conflicted one. The fix held for its own case in a plain checkout, an overlay and a mount, and its test failed with the fix taken out. We read the changed test, which still fails if the older file is committed.

Six variants landed the private text at ad0f2c6e. The user had made a backup and left the original alone, had edited the backup instead, or had edited one of two copies under new names. Or the user had moved the older file into a folder of its own name, or had moved an edited tracked file and reverted its path. [A later fix](wc-pull-drops-a-conflicted-file-moved-over-an-equal-one.md) replaced these rules. With it all 21 variants hold, and the refusal's advice works in each.

**Cost.** The pull also refuses if the user renames a similar older file and gives its name to the conflicted file. The test of that situation now expects the refusal first.

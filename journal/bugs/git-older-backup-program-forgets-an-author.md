# An older program left an author of a draft out of its backup

Tier 2. Cases: `git-older-backup-program-forgets-an-author`.

**How it showed.** An owner edited a draft through its parent, which made her an author. The program of commit a0f6f1e backed the cluster up. After the restore she was no author, and her approval counted.

**Cause.** That program decodes each version and encodes it again, and so drops the field with the further authors. A regional cache of that commit does the same to a newer program's backup.

**Fix.** The call for a version now says that its caller keeps the field. A node refuses any other caller a version that has such authors, so that backup fails and says what to upgrade.

**Test.** `a_program_that_would_drop_an_author_from_its_backup_is_refused_that_version` in `crates/cli/tests/e2e/review/evidence.rs`, which failed against a binary without the fix.

**Attempt to break it.** An independent review read the fix, and found no fault. It ran backups by this program and by those of a0f6f1e and 978f3a5 into one place, in clusters of mixed versions whose drafts had no further authors, and none was refused.

**Cost.** The call has a new field. The programs of a0f6f1e and 978f3a5 cannot be told apart, so both are refused such a version: in a backup, in `draft take`, and where a command names it by its number. A backup that an older program has already written stays as it is.

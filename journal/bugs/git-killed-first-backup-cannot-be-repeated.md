# A first backup that was killed could not be run again

Tier 3. Cases: `git-killed-first-backup-cannot-be-repeated`.

**How it showed.** The first backup into a folder was killed just before it renamed `backup.json#1` to `backup.json`. Every later backup refused the folder, because it held other files.

**Cause.** The check for foreign files knew the blob store's folders, but not its temporary name for the index.

**Fix.** The check accepts that name. A backup writes nothing else before its first index.

**Test.** `a_first_backup_that_was_killed_while_it_wrote_its_index_can_be_repeated` in `crates/cli/tests/e2e/backups.rs`. Without the fix, its backup was refused.

**Attempt to break it.** An independent review ran a backup into a folder with two such leftovers, and verified it. Nothing broke.

**Cost.** None.

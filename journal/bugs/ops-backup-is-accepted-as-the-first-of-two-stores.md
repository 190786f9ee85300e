# A backup was accepted as the first of two stores

Tier 3.

**Who found it.** An independent test of repairs and the log.

**How it showed.** The first store was replaced by a backup's folder by mistake. The replicas wrote into it, and later backups failed.

**Cause.** Only the second store was checked, because the bootstrap had checked the original first one.

**Fix.** Each of two stores takes no write until it has shown that it holds no backup.

**Cost.** One more read for each start.

**Test.** `a_backup_takes_no_write_as_the_first_of_two_stores` in `crates/core/store/src/blob/health.rs`.

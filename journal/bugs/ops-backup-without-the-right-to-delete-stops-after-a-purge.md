# A bucket without the right to delete took no backup after a purge

Found by an independent test with faulty buckets. Case: `ops-backup-without-the-right-to-delete-stops-after-a-purge`.

**How it showed.** Backups worked until the first purge, even of a file that no backup held. Each run then failed with `AccessDenied`, and added no land.

**Cause.** A run returned the error of its deletions before it copied anything.

**Fix.** A run stores the tombstones, tries to delete, and goes on in any case. It exits 1 at the end only if a purged object is still there. A failure to delete expired drafts is a note.

**Cost.** After a refused deletion, a run reads each purged key once.

**Test.** `a_purged_content_that_cannot_be_deleted_keeps_no_later_land_out_of_a_backup` in `crates/cli/tests/e2e/backup_faults.rs`.

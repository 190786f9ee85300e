# An upgraded backup job erased the chunks of a landed file

Found by an independent test of the operator's tools. Case: `ops-upgraded-backup-job-erases-chunks-of-a-landed-file`.

**How it showed.** A large file was purged, its cleaned copy landed, and a job of release 0.1.0 saved that copy. The first run of the upgraded job deleted its chunks, and `restore` then failed.

**Cause.** A run first erased by the purges alone. It assumed that a backup without a waiver has no file that needs the waived chunks.

**Fix.** It came with the new keys for chunks that return after a purge. A run deletes a waived chunk's old key only if the waiver gives the chunk a new one.

**Cost.** None.

**Test.** `an_upgraded_backup_job_keeps_the_cleaned_file_in_a_backup_without_tombstones` in `crates/cli/tests/e2e/upgrades/rolling.rs`.

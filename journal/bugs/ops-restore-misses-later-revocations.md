# A restore revived approvals that the blob store knew to be void

- **Found by:** a reading of the code of backups, and an independent test of the operator's tools, whose cases are `ops-restore-revives-the-approval-of-a-revoked-sign-in` and `ops-restore-of-a-backup-from-before-the-upgrade-revives-an-approval`.
- **How it showed:** An approval counted again after a restore into the old store, if a successor cluster had revoked its name, if its token was revoked by a serial that is not listed, or if two revocations had raced with the backup.
- **Cause:** The restore read one trunk's revocations, matched them only by name, and took every serial below the newest for known.
- **Fix:** The backup keeps the serials that it knows. The restore also reads the other trunks that have a claim on the store. The audit stream gives the name of a revoked sign-in. A revocation that still has no name voids the approvals of every name. If release 0.2.0 made the last run, every stored revocation counts as late.
- **Cost:** A restore may void approvals needlessly, such as after a revocation in a trial. It names whose they are. The index grows by one number for each revoked name.
- **Test:** The tests in `backup_revocations.rs`, and `the_restore_of_an_old_jobs_backup_heeds_a_later_revocation`.

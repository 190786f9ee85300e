# A restore revived approvals that the blob store knew to be void

- **Found by:** a reading of the code of backups.
- **How it showed:** An approval counted again after a restore into the old store, if a successor cluster had revoked its name, if its token was revoked by a serial that is not listed, or if two revocations had raced with the backup.
- **Cause:** The restore read one trunk's revocations, matched them only by name, and took every serial below the newest for known.
- **Fix:** The backup keeps the serials that it knows. The restore also reads the other trunks that have a claim on the store. A revocation without a name voids the approvals of every name.
- **Cost:** A restore may void approvals needlessly, such as after a revocation in a trial. It names whose they are. The index grows by one number for each revoked name.
- **Test:** The three tests in `backup_revocations.rs`.

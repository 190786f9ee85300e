# A backup through release 0.2.0 changed the records of purges

- **Found by:** a reading of the code of backups.
- **How it showed:** After a restore, a repeated purge showed as the purge of a second, unknown content. A further repetition no longer knew the chunks that the first purge had kept.
- **Cause:** A job or a cache of 0.2.0 drops the fields `repeats` and `kept_chunks`, and no later run rewrote a stored tombstone.
- **Fix:** Each run completes the stored tombstones. A restore also completes them from a reused blob store, and works `repeats` out from the record's hash. If only 0.2.0 has ever written the backup and the store is new, `kept_chunks` is gone. The purge then counts as one that 0.2.0 has made: a repetition says so, and needs `--local`.
- **Cost:** None that shows.
- **Test:** An upgraded cluster [now refuses such a backup](mix-old-commands-backup-changes-a-version-over-a-number.md), and that entry names the test.

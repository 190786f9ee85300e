# A trial cluster's backup stopped those of the original

**Tier** 3. **Found by** an independent test.

**How it showed.** A restored cluster that had done nothing backed up with an admin token. The original's backups into that place then exited with 1.

**Cause.** The events of the restored cluster's first tokens had forked the backup's audit stream.

**Fix.** In a backup that several trunks have written, those events wait until the stream has a further one, or [their trunk has saved anything else](ops-restored-clusters-backup-lacks-audit-events.md).

**Cost.** A cluster that is lost before it has saved anything else leaves no record of its first tokens. A trial that lands, saves or creates a token, and then backs up, still takes the backup over, as in 0.2.0. Nothing tells it from a real successor.

**Test.** `a_backup_by_a_trial_of_a_restore_does_not_stop_those_of_the_original`.

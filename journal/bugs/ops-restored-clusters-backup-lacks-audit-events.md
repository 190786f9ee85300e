# A restored cluster's backup lacked audit events

**Tier** 2. **Found by** an independent test of the operator's tools.

**How it showed.** A restored cluster landed a change, and continued its backup with an admin token. After a second restore, the events of its first tokens were gone.

**Cause.** Those events were [held back for the sake of the original cluster](ops-trial-backup-stops-the-originals-backups.md), even when that cluster could no longer continue the backup.

**Fix.** The index names the last trunk that has added a land or an event. That trunk's events are never held back.

**Test.** `a_restored_cluster_that_has_saved_a_land_also_saves_the_events_of_its_first_tokens`.

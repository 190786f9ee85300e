# A backup that was continued after a renumbering could not be restored

Tier 1. Cases: none. An independent review found it.

**How it showed.** A backup held the version `d2`, and ended at a vote on another draft. `cluster accept-data-loss` [gave `d2` a new number](mix-a-leaders-uncommitted-save-takes-a-lost-number.md), and that draft landed. The backup was continued and verified without an error. A cluster that was restored from it did not start: "the event 5 of the drafts does not fit those before it".

**Cause.** A backup compared only its last event with the cluster's. Renumbering changes earlier events, so the backup held the version under its old number and the land under its new number.

**Fix.** A backup also compares the event of its newest version, because a loss always renumbers the newest versions. If that differs, the backup stays as it is, and the command says to back up to a new place. A run that is already past this comparison when the loss is accepted does not repeat it.

**Test.** `a_backup_is_not_continued_if_its_newest_version_differs_although_its_last_event_is_the_same` in `crates/cli/tests/e2e/review/lost_data.rs`. It failed without the fix.

**Attempt to break it.** An independent review looked for honest backups that are now refused. It continued an old and a new backup three times after a loss that renumbered nothing, restored both, and backed the restored clusters up twice. All succeeded. It did not provoke a renumbering.

**Cost.** Each run reads the backup's events back to its newest version, and fails if those are damaged. After a renumbering, the next backup may need a new place.

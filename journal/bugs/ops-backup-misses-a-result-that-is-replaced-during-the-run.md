# A restore lacked a result that was replaced during the backup

- **Found by:** a reading of the code of backups.
- **How it showed:** A check reported on a candidate again while a backup ran. The restored draft had neither result.
- **Cause:** The run read how each draft stood long after it had chosen its position of the log. The same held for an ejection.
- **Fix:** The run reads those drafts together with the position. If one has changed in between, it moves to a later position, and reads only the drafts that have changed.
- **Cost:** A run reads the new events of drafts twice. If one draft changes without a pause for 60 s, the run exits 75.
- **Test:** `a_result_on_a_candidate_that_is_replaced_during_the_run_is_restored`.

# A busy queue kept every backup from starting

- **Found by:** an independent test of backups and purges.
- **How it showed:** With 60 results a second on candidates and a round trip of 80 ms, `backup` exited 75 after 61 s and saved nothing.
- **Cause:** The run moved to a later position of the log whenever a draft had changed while the drafts were read. Under steady load that never ended.
- **Fix:** The run stays at its third position. For a draft that has changed since, it takes the replaced results and the ejection from the draft's events. See [entry 377](../377-a-backup-rewinds-busy-drafts.md).
- **Cost:** Such a draft may be restored with a result that the queue had ignored, or without the paths of its ejection. Neither affects a land.
- **Test:** `a_backup_finishes_although_results_on_a_candidate_never_pause`.

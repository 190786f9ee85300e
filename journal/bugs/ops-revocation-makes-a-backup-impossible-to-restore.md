# After a revocation, no cluster could be started from a backup

- **Found by:** an independent test of the operator's tools.
- **How it showed:** An administrator submitted a draft for a branch whose last saver had been revoked. `backup`, `verify --backup` and `restore` passed, but the bootstrap failed with "the event 4 of the drafts does not fit those before it".
- **Cause:** The restore worked out from earlier events whether the land was by an administrator, and compared that with the stored event. A revocation changes that fact without an event. The list of voided events also named every save, and not only the last.
- **Fix:** The restore takes that fact from each stored event, which also mends existing backups. No other part of the comparison depends on revocations. Only the last save is listed as void.
- **Cost:** None. `verify --backup` still does not replay the history, which would take the disk and the time of a bootstrap.
- **Test:** `drafts_for_a_branch_are_restored_equal_after_random_revocations`.

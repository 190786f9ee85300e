# A backup was silent about a purged version that it could not delete

Tier 2.

- **Found by:** an independent test of the operator's tools.
- **How it showed:** The backup's bucket refused to delete versions. `backup` exited with 0, and an old version kept the secret.
- **Cause:** Every refusal was excused if no read found the content. A read finds neither old versions nor unfinished uploads.
- **Fix:** A refusal is excused only if the erasure of those hidden copies succeeds too.
- **Cost:** After a purge, `backup` exits with 1 if it may not list the bucket's uploads and versions. It still saves everything.
- **Test:** `a_backup_reports_a_purged_content_of_which_a_hidden_copy_may_stay`.

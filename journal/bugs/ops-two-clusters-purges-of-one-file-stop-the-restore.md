# Two clusters' purges of one file stopped a restore

- **Found by:** an independent test of the operator's tools.
- **How it showed:** Two clusters of one store purged the same large file, and only one had a cleaned copy. The restore of that cluster's backup failed with "has purged a part of a file".
- **Cause:** The restore took the tombstone of the trunk with the lower id, with all its chunks.
- **Fix:** The records of the backup's own cluster come first. A record on which all clusters agree has only the chunks that all have purged.
- **Cost:** None.
- **Test:** `two_purges_of_one_file_agree_only_on_the_chunks_that_both_have_taken`.

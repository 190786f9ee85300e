# A late deletion erased the chunks of a landed file

Tier 1. An independent test of outside services found it. Cases: `ops-late-delete-erases-chunks-of-a-landed-file-from-a-backup` and `ops-overlapping-backups-erase-chunks-of-a-landed-file`.

**How it showed.** After a large file was purged and its cleaned copy had landed, every backup succeeded and `restore` failed. A cluster's store had the same race, and such a copy could not land while any node was down.

**Cause.** The returning chunks had the keys that the purge deleted.

**Fix.** [They get new keys](../270-keys-that-are-never-needed-again.md), so no land needs to wait for a node that is away.

**Cost.** `restore` of 0.2.0 cannot read a backup that has such a chunk.

**Tests.** `no_late_erasure_takes_a_chunk_that_has_returned_and_none_that_is_purged_stays` and `a_cleaned_copy_lands_after_its_large_file_was_deleted_and_purged`.

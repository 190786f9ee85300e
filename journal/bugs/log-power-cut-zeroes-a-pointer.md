# A power cut zeroed a pointer, and a single replica waited for an operator

- **Tier:** 3.
- **Found by:** an independent test of the log under power cuts.
- **How it showed:** On ext4 with `data=writeback,discard`, `newest-commit` held only zero bytes after a power cut. A single replica then waited for `rewrite-record`, with one folder store or two.
- **Cause:** The new pointer was renamed over the old one. That file system discards the old file's blocks before the rename is durable.
- **Fix:** The two files exchange their names, and the old one is deleted after the folder's sync. [Entry 410](../410-replacing-a-file-without-freeing-it.md) has the measurements.
- **Cost:** One more deletion for each replacement, and no further sync.
- **Test:** `the_old_file_is_not_freed_before_the_new_name_is_durable`.

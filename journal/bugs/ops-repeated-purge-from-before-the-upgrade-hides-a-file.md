# A repeated purge hid a file that kept its chunks

- **Found by:** an independent test of blob stores, purges and restores.
- **How it showed:** Repeating a purge of release 0.2.0 named no file that shared chunks, even with `--local`.
- **Cause:** That tombstone has no list of kept chunks, which was taken for an empty list.
- **Fix:** The tombstone of a large file always has the list. Without one, `purge` takes the chunks from `--local`, or says that it cannot tell.
- **Cost:** A few bytes in each tombstone.
- **Test:** `an_old_purge_is_repeated_only_after_the_upgrade_and_hides_no_file_that_shares_chunks`.

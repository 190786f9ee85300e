# One failing key stopped every backup

- **Found by:** a reading of the code of backups.
- **How it showed:** A bucket answered 500 for one content, and each run exited 75 without saving a land. So did a key that failed in one of two stores, or at the destination.
- **Cause:** Only the texts of a disk error and of the status 403 counted as the failure of one key.
- **Fix:** The run compares the key with another one. See [entry 340](../340-one-failing-key.md).
- **Cost:** An outage of the destination is reported one request later. A backup may gain a file `write-probe`.
- **Test:** `a_key_that_fails_in_one_of_two_stores_keeps_no_later_land_out_of_a_backup`, `a_key_that_fails_at_the_destination_keeps_no_later_land_out_of_a_backup` and `one_key_that_hangs_fails_no_read_of_another`.

# The scrub left a copy that could not be read

- **Found by:** an independent reading of the code of backups and purges.
- **How it showed:** A copy in one of two stores that failed each read, as a bad sector does, was replaced neither by the scrub nor by `verify`.
- **Cause:** The repair took every failed read for an outage.
- **Fix:** The repair writes the other store's copy and reads it back. Only a failure of that counts as an outage.
- **Cost:** A failed read is followed by one write.
- **Test:** `a_copy_that_cannot_be_read_is_replaced_from_the_other_store`.

# Later damage in one of two blob stores went unnoticed

- **Found by:** a review of what the journal left open.
- **How it showed:** A copy that was damaged after it had been read back counted as sound until somebody ran `verify`.
- **Cause:** The leader compared only listings, and a reader is served by either store.
- **Fix:** The leader reads both copies of every landed and staged content once a week, in 32 steps, and replaces a damaged one. The next step's number is kept in the stores. Damage can therefore last up to a week.
- **Cost:** A cluster with two stores reads all of both once a week. One of them is usually in another region.
- **Test:** `a_copy_that_is_damaged_later_is_repaired_although_nobody_reads_it`.

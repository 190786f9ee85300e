# A gateway discarded a sound database under plain fetches

**Found by** an independent test under mixed load.

**How it showed.** One person fetched the whole trunk while others fetched folders. The gateway logged "a row is missing", started afresh, and failed every fetch in progress.

**Cause.** The database shows a batch row by row while it is committed. A reader found one row, missed another of the same batch, and took that for damage.

**Fix.** A lock in the gateway's store keeps reads out of a commit. Changing the engine's `get` instead would have taxed the replicas, which do not need it.

**Cost.** A read waits for the batch that is being written. Batches are not synced.

**Test.** `a_reader_that_sees_one_row_of_a_batch_sees_all_of_them`

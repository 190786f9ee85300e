# A restore gave a lifted block to its name's former holder

**Tier** 4. **Found by** an independent test of mixed releases.

**How it showed.** A name's second holder blocked a draft under 0.2.0, and withdrew the block. After the restore of a read token's backup, the first holder blocked that draft.

**Cause.** The backup's summary named both holders, but not when each had the name.

**Fix.** The summary has the time in which each holder may have voted under the name.

**Cost.** A read token can learn when a name changed hands.

**Test.** `a_restore_gives_no_block_to_an_account_that_had_lost_the_name_by_then`.

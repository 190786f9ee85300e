# A record that was listed but could not be read stopped a cluster, and `accept-data-loss` too

Tier 3. It has no case.

**How it showed.** The blob store listed the newest record under `positions/`, but did not deliver it. Restarted replicas asked for the blob store to be brought back, although it worked. `accept-data-loss` answered "retry shortly" at every attempt.

**Cause.** The override fetched the record, although it needs only the position in its name. A record that was missing was always taken for one that had just been replaced.

**Fix.** The override only lists the records. A record that is missing, and is still the newest in a second listing, is reported as damaged. Any other failure to read it looks like an outage, so the operations guide names the remedy for that.

**Test.** `the_override_gets_past_a_record_that_is_listed_but_cannot_be_read` in `crates/server/node/tests/replicas/recovery.rs`. It failed without the fix.

**Attempt to break it.** A review read the change and ran nothing. The override takes the same term from the listing as it took before, and a missing record still keeps a replica waiting.

**Cost.** None.

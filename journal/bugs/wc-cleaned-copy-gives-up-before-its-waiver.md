# The cleaned copy of a purged file exited 75 while a replica or a store was down

- **Tier:** 3.
- **Found by:** an independent test of the log and of purges.
- **How it showed:** Just after a purge, `land` or `draft save` failed with "the servers must first agree" or "one blob store lacks the object".
- **Cause:** The purge and its waiver each wait some seconds for a node that is away, and the sender gave up meanwhile. Also, uploads drop a chunk until it is waived, and only a final refusal makes every sender upload again. With one of two stores down, that refusal was retryable.
- **Fix:** The timed wait counts as progress. A missing waived chunk that no file is known to have is asked for again, even while a store is down.
- **Cost:** Each attempt during the wait takes 250 ms longer.
- **Test:** `a_cleaned_copy_is_accepted_at_once_while_a_replica_is_down` and `a_cleaned_copy_is_accepted_at_once_while_one_of_two_stores_is_down`.

# Retries during an outage used up the upload quota

Tier 2. Cases: `log-retries-in-an-outage-use-up-the-upload-quota`.

**How it showed.** Without a majority, 10 of 25 retries of one land got 413. With the majority back it still got 413, although nothing had been stored.

**Cause.** Each attempt spent quota before it proposed anything, and nothing gave it back.

**Fix.** A replica confirms that it reaches a majority before it charges. It refunds the entries that were never proposed or that the log refused as overloaded, and the contents of a draft that the blob store did not take. An entry that timed out stays charged, because it may still be committed.

**Test.** `attempts_without_a_majority_cost_no_quota` and `saves_that_the_store_refuses_cost_no_quota` in `crates/server/node/tests/replicas/contents.rs`. They failed without the fix.

**Attempt to break it.** An independent review read the fix and found nothing.

**Cost.** Each batch of an upload takes one more round trip among the replicas.

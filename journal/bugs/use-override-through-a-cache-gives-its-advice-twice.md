# An override through a cache gave its advice twice

Tier 3. Cases: `use-override-through-a-cache-gives-its-advice-twice`.

**How it showed.** `cluster accept-data-loss` went through a regional cache while the blob store failed. The command exited 75, as it should, but its error held the same sentence of advice twice.

**Cause.** The client [adds the advice](log-repeated-override-gives-up-a-survivor-that-answered.md) to every retryable error of this request. A cache forwards the request with the same client, so both the cache and the command add it.

**Attempt.** No fix has been tried. The client could leave a message alone if it already ends in the advice.

**Ended in 0.2.0,** together with [the other bugs of eras](a-loss-reused-numbers-under-one-trunk-id.md).

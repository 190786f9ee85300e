# A used upload quota gave a final refusal, while another copy of the land landed

Tier 2. Cases: `log-retry-is-refused-for-good-while-the-land-lands`.

**How it showed.** One land was sent twice at once. The answers were 200 and the final 413, and the land was on the trunk.

**Cause.** Both copies were charged, and a used quota was a final error. One replica's quota can never be a verdict.

**Fix.** A used quota gets 429, with the time until it has refilled enough in `Retry-After` and in `retry_after_s`. Only a request above a whole day's quota gets 413. Clients do not wait for such a refusal to end.

**Test.** `what_a_token_stores_ahead_of_a_verdict_counts_against_its_own_quota` in `crates/server/node/tests/replicas/contents.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the changed test. It still demands a refusal, and now also demands 413 above a day's quota.

**Cost.** Commands exit 75 instead of 1 on a used quota. Errors have a new optional field. An older client retries for a minute before it gives up.

# One token could fill the backlog for every other token

Tier 2. Cases: `log-one-token-fills-the-backlog-for-everyone`.

**How it showed.** One token landed faster than a slow blob store could write, and all 40 one-line lands of another token were refused.

**Cause.** A replica compared only the whole backlog with its limit, and the greedy token took any room that appeared.

**Fix.** Every replica counts each token's part of the backlog as it applies lands. A token may add contents only while it holds less than is free. The room for uploads had the same fault. An upload's entry now names its account, and a token may upload only while it holds at most twice as much as is free. Administrators without a path limit are exempt.

**Test.** `one_token_cannot_fill_the_backlog_through_any_number_of_replicas` in `crates/server/node/tests/replicas/contents.rs`. It failed without the fix. `one_token_cannot_fill_the_room_for_uploads_through_any_number_of_replicas` is in the same file.

**Attempt to break it.** An independent review had one ordinary token land a file of 150 MiB, land 20,000 files and submit a draft of 30 MB, all at once. Each succeeded, and so did an import of 40 MB.

**Cost.** While the blob store is down, one token can use only half of `backlog_bytes_max`, and two thirds of `upload_backlog_bytes_max`. A log entry's header has a new optional field, which older replicas skip.

**The case today.** Its small S3 server cannot list keys, and a replica now lists `positions/` before it starts, so the case can no longer tell. A copy whose server also answers listings holds at 58f052e. Somebody else has compared the two. The copy adds one branch, which answers a listing at once with the stored keys under its prefix. The delays, the load and the verdict are the same, and so are the shared modules. At a0f6f1e, the case had 35 of 40 lands refused, and the copy 32. At 90c934e0, the copy holds, and the case cannot start its cluster.

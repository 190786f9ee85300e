# A large file could be neither backed up nor restored over a slow link

Found by an independent test with faulty buckets. Case: `ops-restore-of-a-large-file-never-ends-on-a-slow-link`.

**How it showed.** At 16 Mbit/s, each restore of a file of 70 MB failed with "the blob store is unavailable", and kept less than 1 MB.

**Cause.** The commands used a node's connection. It sends 128 requests at once, hedges the slow ones, and gives up after 3 s without a whole answer. On a shared link no answer is ever whole in time.

**Fix.** The commands have a connection of their own (`transfer.rs`), without the circuit breaker. It starts with 4 requests at once, and adapts that number. A timeout stops the hedging, and the request is repeated until it times out with the link to itself. Counting received bytes as progress would not have helped uploads, whose progress the S3 client does not show.

That was not enough for a backup of 400 small files and one of 70 MB. The small ones opened the window, and the large uploads that then timed out went on filling the link from their buffers. So a transfer now also uploads no more bytes at once than it has finished in the last 4 s (`upload_budget.rs`).

**Cost.** A command needs up to 60 s to give up a silent bucket. One object must still pass in 20 s, which takes about 0.5 Mbit/s.

**Test.** The tests in `transfer.rs` and `upload_budget.rs` in `crates/core/store/src/blob`.

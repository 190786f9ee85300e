# A large file could be neither backed up nor restored over a slow link

Found by an independent test with faulty buckets. Case: `ops-restore-of-a-large-file-never-ends-on-a-slow-link`.

**How it showed.** At 16 Mbit/s, each restore of a file of 70 MB failed with "the blob store is unavailable", and kept less than 1 MB.

**Cause.** The commands used a node's connection. It sends 128 requests at once, hedges the slow ones, and gives up after 3 s without a whole answer. On a shared link no answer is ever whole in time.

**Fix.** The commands have a connection of their own (`transfer.rs`), without the circuit breaker. It starts with 4 requests at once, and adapts that number. A timeout stops the hedging, and the request is repeated until it times out with the link to itself. Counting received bytes as progress would not have helped uploads, whose progress the S3 client does not show.

**Cost.** A command needs up to 60 s to give up a silent bucket. One object must still pass in 20 s, which takes about 0.5 Mbit/s.

**Test.** The two tests in `crates/core/store/src/blob/transfer.rs`.

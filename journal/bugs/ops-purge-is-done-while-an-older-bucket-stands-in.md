# A purge was done while an older bucket stood in

Tier 2.

**Who found it.** An independent test of the servers under faults of the blob store.

**How it showed.** `cluster status` said that the only bucket was an older copy. A purge erased that copy, `purge status` said `done`, and the real bucket still had the secret.

**Cause.** A replica reported its erasure without asking which bucket it had erased.

**Fix.** [An older copy counts as a store that is down](../480-an-older-bucket-counts-as-down.md). The replica erases the copy, but reports only once it has erased a bucket with the required seal.

**Cost.** Two more reads for each erasure. Beside an older copy, `purge` exits with 75.

**Test.** `a_purge_beside_an_older_copy_of_the_bucket_waits_for_the_real_one` in `crates/server/node/tests/replicas/buckets.rs`.

# The status was silent about a bucket that refused the key

Tier 2. Cases: `ops-status-is-silent-about-a-bucket-that-refuses-the-key`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** The bucket answered 403 and reads failed, but the status was that of a healthy cluster.

**Cause.** Only a pair of stores was probed.

**Fix.** `cluster status` has each ready replica list and read its stores, and prints the error. That takes an admin token and a replica of this release. Otherwise the status says that the store was not checked. A probe in the background would have cost requests while nobody looks.

**Cost.** Three small requests to each store for each replica. A silent store delays the status by 5 s. The caches' own keys are not checked.

**Test.** `status_tells_that_the_only_blob_store_cannot_be_read` in `crates/cli/tests/e2e/operations.rs`.

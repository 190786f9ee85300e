# A revocation beside an older bucket never reached the real one

Tier 2.

**Who found it.** An independent test of the servers under faults of the blob store.

**How it showed.** `token revoke` succeeded while an older copy of the only bucket stood in. The real bucket returned, and a replica that reached only the bucket went on serving the token.

**Cause.** The command and the leader both took a put into the copy for a stored revocation, and the leader stores each revocation only once.

**Fix.** [An older copy counts as a store that is down](../480-an-older-bucket-counts-as-down.md). The command asks to be repeated, and the leader goes on until the real bucket has the revocation. A replica without a majority no longer renews its lease from a copy.

**Cost.** Two more reads for each revocation, and each second on a replica without a majority. Beside an older copy, `token revoke` exits with 75.

**Test.** `a_revocation_beside_an_older_copy_of_the_bucket_reaches_the_real_one` in `crates/server/node/tests/replicas/buckets.rs`.

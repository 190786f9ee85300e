# A backup went into a blob store that was added after a loss

Tier 2.

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `accept-data-loss`, a new bucket became the second store. `backup` into that bucket exited with 0, and a replica that restarted then refused the store.

**Cause.** `backup` knew a cluster's store only by `founders/`, and a trunk that follows a loss has no founders.

**Fix.** Records under `positions/` count too.

**Cost.** One more listing for each backup.

**Test.** `a_backup_and_the_blob_store_of_a_cluster_are_never_the_same_place` in `crates/cli/tests/e2e/backups.rs`.

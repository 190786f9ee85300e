# An interrupted bootstrap could not be repeated

Tier 3. Cases: `git-killed-bootstrap-cannot-be-repeated`.

**How it showed.** Bootstraps were interrupted while they loaded a restored history. Run again, each said that the replica had been bootstrapped already, and the cluster never started.

**Cause.** In a data folder that existed, the bootstrap built in place, and its half-loaded state then passed for finished data.

**Fix.** The bootstrap builds in a subfolder, which the next attempt deletes. A complete subfolder is renamed, and its entries move up with the log last. The next attempt finishes that move. The blob store's record holds a random number, which the data folder keeps until the build is complete, so a second attempt on that disk may pass the record.

**Test.** `a_bootstrap_that_was_killed_can_be_repeated` in `crates/cli/tests/e2e/cluster_folder.rs`. It failed without the fix.

**Attempt to break it.** An independent review ended a bootstrap between the blob store's record and the rename. The next attempt was refused and deleted the bootstrap file, so a cluster of one replica could never start. The random number fixes that, and `a_bootstrap_that_ended_after_its_record_in_the_blob_store_can_be_repeated` failed without it. After that, `up` was killed at 89 renames, unlinks and syncs, and the next `up` always succeeded. A second review read that repair, and found no fault.

**Cost.** None.

# An interrupted bootstrap could not be repeated

Tier 3. Cases: `git-killed-bootstrap-cannot-be-repeated`.

**How it showed.** Bootstraps were interrupted while they loaded a restored history. Run again, each said that the replica had been bootstrapped already, and the cluster never started.

**Cause.** In a data folder that existed, the bootstrap built in place, and its half-loaded state then passed for finished data.

**Fix.** The bootstrap builds in a subfolder, which the next attempt deletes. A complete subfolder is renamed, and its entries move up with the log last. The next attempt finishes that move. A kill in the moment between the blob store's record and the rename still leaves that one replica to join the others.

**Test.** `a_bootstrap_that_was_killed_can_be_repeated` in `crates/cli/tests/e2e/cluster_folder.rs`. It failed without the fix.

**Attempt to break it.** None yet.

**Cost.** None.

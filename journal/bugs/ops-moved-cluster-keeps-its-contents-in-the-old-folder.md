# A moved cluster wrote its contents into the old folder

Tier 1. Cases: `ops-moved-cluster-keeps-its-contents-in-the-old-folder`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `init` on the description of a cluster from `up`, the folder was copied and run elsewhere. `verify` passed, and deleting the old folder lost the newer contents.

**Cause.** `init` made every path absolute, also one that led into the cluster's folder.

**Fix.** In a cluster that `up` runs, each path into the folder is kept relative: stores, secrets and data folders. `up` and each change also mend a description from 0.2.0. If that folder has just been copied, `cluster.json` still tells its earlier place. A cluster on separate machines keeps an absolute path to a folder store, because its nodes' folders leave the cluster's folder.

**Cost.** A copy that has already run under 0.2.0 goes on using the old folder's store, which does hold its contents.

**Test.** `a_copy_of_a_local_cluster_uses_its_own_blob_store` in `crates/cli/tests/e2e/folder_checks.rs`.

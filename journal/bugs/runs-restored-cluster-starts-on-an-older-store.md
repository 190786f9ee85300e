# A restored cluster could start on an older copy of its blob store

Tier 2. It has no case.

**How it showed.** An older copy of the blob store was mounted between `restore` and `cluster bootstrap`. The cluster started, and reads of a newer file failed.

**Cause.** The bootstrap looked only for the first file of each of the 32 newest lands. A land whose first file reuses an old content passed that sample.

**Fix.** A restore ends by leaving an empty file in the store, named by the last land's id and the last event of the drafts. The bootstrap requires that file, and takes no sample.

A repair, which is a restore with an existing cluster's settings, cannot tell an older copy of a folder from the original: only the replicas know the newest seal, and they refuse such a copy.
The command now says up to which land it has repaired the store, and names `verify`.

**Test.** `a_restored_cluster_does_not_start_on_a_store_that_lacks_its_contents` in `crates/cli/tests/e2e/backups.rs`, whose newest land now begins with a reused content.

**Cost.** A folder that 0.1.0 has restored, and that has not been bootstrapped yet, needs one more `restore`. The error gives the command.

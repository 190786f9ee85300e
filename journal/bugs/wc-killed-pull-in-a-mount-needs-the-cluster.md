# After a killed pull, a stopped mount needed the cluster to come back

Tier 3. Cases: `wc-killed-pull-in-a-mount-needs-the-cluster`. Found by tests that kill commands.

**How it showed.** A pull was killed before the mount had moved, and the node cache then ended. While the cluster was down, `mount` failed, so the user could not reach their work.

**Cause.** A mount started only on the base that the state names, and had never fetched that base.

**Fix.** If the cluster does not answer, the mount starts on its saved base, and the next command [takes the pull back](wc-unfinished-move-of-a-mount-blocks-commit.md).
That is right only if the mount has never shown the new base, so it now notes each base before showing it. A node cache that dies between that note and the save of the base still needs the cluster.

**Cost.** One more synced file in each move of a mount.

**Test.** `a_mount_comes_back_without_the_cluster_after_a_pull_was_killed_before_its_move` in `crates/cli/tests/e2e/working_copy/plans.rs`.

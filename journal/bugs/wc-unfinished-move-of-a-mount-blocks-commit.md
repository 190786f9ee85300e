# Without the cluster, a killed pull in a mount blocked `commit`

Tier 3. Cases: `wc-unfinished-move-of-a-mount-blocks-commit`.

**How it showed.** A pull in a mount was killed after it had saved its plan, and before the mount had moved. While the cluster was silent, `commit` exited 75. This is what remains of [a bug that blocked `status` too](wc-unfinished-move-of-a-mount-blocks-every-command.md).

**Cause.** The saved state has the new base, and the folder still shows the old one. The mount needs the cluster to move.

**In release 0.1.0.** No fix was built. A commit in this state would put files of the old base on the new base, and so could undo somebody's land. Fetching the new base before the plan is saved is not enough, because a file that is edited after the kill must be merged with a version that may not be cached. The command could take the pull back instead. But a request of the killed command could then still move the mount, and the move after a land cannot be taken back at all. The refusal is retryable and keeps every file. The first command that reaches the cluster finishes the pull.

**Cost.** None.

**Fixed with [the working copy of snapshots](../164-a-working-copy-of-snapshots.md).** A move of a mount now records the state file from before it. If the node cache answers that it cannot get the new base, no file has changed yet, and that state file comes back. This also works after a land, which is then acknowledged and not yet moved past. The killed command's request cannot move the mount later, because the node cache takes the moves of a mount in turn, and has answered ours. Without an answer, nothing is taken back. The test is `a_killed_pull_is_taken_back_if_the_mount_cannot_move_without_the_cluster`. A mount that must first be started again [was fixed later](wc-killed-pull-in-a-mount-needs-the-cluster.md).

# Without the cluster, a killed pull in a mount blocked even `status`

Tier 3. Cases: `wc-unfinished-move-of-a-mount-blocks-every-command`.

**How it showed.** A pull in a mount was killed after it had saved its plan, and before the mount had moved. The cluster then fell silent. Every command failed, so the user could not even look at their own work.

**Cause.** Every command finishes a saved plan first, and the mount needs the cluster to move. The commands that only read [went on after an obstacle on the disk](wc-obstacle-after-a-killed-pull-blocks-every-command.md), but not after an error of the cluster. They never went on beside a mount that had not moved, because it lists the files of the old base.

**Fix.** Those commands now also go on after a retryable error of the cluster, with the same warning. A file that has a step in the plan is compared with the new base, which the plan records. Any other file is compared with the base that the mount shows, from which the user's edit started. They [refuse](wc-status-and-diff-were-wrong-beside-an-unfinished-plan.md) if a file that has yet to be changed has local work. The commands that change the working copy [still refuse](wc-unfinished-move-of-a-mount-blocks-commit.md).

**Test.** `the_local_work_can_be_read_without_the_cluster_before_a_mount_has_moved` and `a_conflict_whose_markers_are_not_written_yet_does_not_show_as_resolved` in `crates/cli/tests/e2e/working_copy/plans.rs`. Their first versions failed with the fix undone. Both have since been changed, because they accepted answers from files that had yet to be merged.

**Attempt to break it.** By the author: a clean pull, a conflicting pull and an abort were each killed before every call to the node cache, beside renames, deletions and a file that became a folder. Files were edited after the kill. `status` without the cluster never failed, and listed each file that the user had changed in the folder. A second reader ran a killed pull and a killed abort, and got [wrong answers](wc-status-and-diff-were-wrong-beside-an-unfinished-plan.md) from `status` and `diff`, which are fixed. That reader ran `commit` and `release` in the same state, and both exited 75. Reading the callers showed that only `status`, `diff`, `show` and `blame` go on beside a plan.

**Cost.** Each such command first waits about 9 s for the cluster. A mount that stops in this state needs the cluster to come back.

# A killed pull that could not write a merge blocked `status`

Tier 3. Cases: `wc-unfinished-merge-blocks-status`.

**How it showed.** A pull in a mount was killed before it had merged a file that both the user and the trunk had changed. While the cluster was silent, `status` exited 75. An obstacle on the disk has the same effect, also in a checkout.

**Cause.** The file belongs to the old base, and the saved state has the new one.

**In release 0.1.0.** Comparing the file with the new base was tried, and [gave wrong answers](wc-status-and-diff-were-wrong-beside-an-unfinished-plan.md). A right answer would have to come from the versions that the plan has yet to write, which was not built. The refusal keeps every file.

**Cost.** None.

**Fixed with [the working copy of snapshots](../164-a-working-copy-of-snapshots.md).** With a silent cluster, the pull is [taken back](wc-unfinished-move-of-a-mount-blocks-commit.md), so the files and the base agree. The test is `a_file_that_waits_for_a_merge_does_not_seem_to_undo_the_trunks_change`. The refusal beside an obstacle on the disk [was fixed later](wc-going-back.md).

# A killed pull that could not write a merge blocked `status` (open)

Tier 3. Cases: `wc-unfinished-merge-blocks-status`.

**How it showed.** A pull in a mount was killed before it had merged a file that both the user and the trunk had changed. While the cluster was silent, `status` exited 75. An obstacle on the disk has the same effect, also in a checkout.

**Cause.** The file belongs to the old base, and the saved state has the new one.

**Fix.** Comparing the file with the new base was tried, and [gave wrong answers](wc-status-and-diff-were-wrong-beside-an-unfinished-plan.md). A right answer would have to come from the versions that the plan has yet to write, which was not built. The refusal keeps every file.

**Test.** Only the case.

**Attempt to break it.** There is no fix to break.

**Cost.** None.

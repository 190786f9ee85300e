# `pull` kept a backed-out change that it could not take out of the stack

Tier 1. Cases: `wc-pull-keeps-a-backed-out-land-of-a-later-commit`.

**How it showed.** A colleague landed the second of two commits without the first, and backed it out. The commits changed neighbouring lines, or the land had a further edit. The author's `pull` exited 0, and `land` brought the change back.

**Cause.** A landed change that `pull` could not subtract stayed in the commit, and was merged with the difference between the two bases. A land and its backout cancel out in that difference.

**Fix.** For each such file, `pull` merges a second time, with what the trunk has done to the file since the land. The result is taken only if that merge changes nothing, or if nothing is left of the commit's change. Otherwise the file becomes a conflict, and the committed version is copied to `.trunkline/displaced`.

**Test.** `a_backed_out_land_of_a_later_commit_does_not_come_back_if_it_had_a_further_edit` and `a_backed_out_land_that_cannot_be_taken_out_of_the_stack_becomes_a_conflict` in `crates/cli/tests/e2e/working_copy/landed.rs`. They failed with the binary of 978f3a5.

**Attempt to break it.** Ran about 600 random histories in plain checkouts and mounts. They had stacks of up to three commits, amendments, partial and extended lands in any order, backouts and their backouts, renames on both sides, `pull --to` and `pull --abort`. No work was lost, and every abort restored the files. The backed-out change still came back if the commit and the land had different names for the file, [which is fixed too](wc-pull-brings-back-a-land-of-a-renamed-file.md). Kills were only read: the second merge is saved in the same write as the rest of the pull.

**Cost.** Such a pull can stop at a conflict that it did not have before, and a file that conflicts in both merges gets nested markers. The state has a new optional field, so an older binary refuses the working copy while a pull is stopped beneath such a commit.

# `log ..head` on a branch listed the trunk

**Found by** an independent test that went through a week's work on an imported project.

**How it showed.** In a working copy of a release branch, `log ..head` lacked the branch's newest land.

**Cause.** `head` meant the branch only if another argument had made the command open the working copy.

**Fix.** `head` is the branch's head unless the other end is a number or a name.

**Cost.** None.

**Test.** `a_range_up_to_the_head_stays_on_the_working_copys_branch`

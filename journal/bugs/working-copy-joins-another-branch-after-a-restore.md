# After a restore, a working copy landed on another branch

**How it showed.** A branch was created after the last backup, and got a working copy with a commit. After a restore, somebody created another branch.
`pull --reattach` then moved the working copy to that branch, and `land` landed there. No release had the fault.

**Why.** A working copy knew its branch only by the branch's internal number, and a restored cluster gives out the lost numbers again.
For the same reason, conflict markers and `op log` showed `@2` without a name.

**The fix.** A working copy stores its branch's name, and reattaches only if the new trunk has that name under that number.
The test is `a_working_copy_of_a_lost_branch_does_not_join_the_branch_that_gets_its_number`.

# A restore lost an administrator's approval of a draft for a branch

**How it showed.** After a restore, a draft that an administrator had approved or written needed a release owner again. No release had the fault.

**Why.** Only the draft's record said who had used an administrator's token, and a restore rebuilds that record from the draft's events.

**The fix.** The events say it too. The test is `a_restore_keeps_an_administrators_approval_and_promotes_nobody_else`.

# A backup by an older program revived a voided approval (open)

Tier 2. Cases: `draft-older-program-backs-up-a-voided-approval`.

**How it showed.** An owner approved a draft, and her token was revoked. The program of a0f6f1e took a backup. After a restore, the approval counted again.

**Cause.** That program does not ask for [the list of voided votes](bug-draft-restore-revives-a-revoked-approval.md).

**Fix.** None. One run of the present program on the same backup adds the list. A restore cannot tell afterwards which votes were void, so it could only drop the valid approvals of every older backup too. The replicas could refuse an older program's backup once a vote is void. That has not been tried, and would stop scheduled backups in the middle of an upgrade.

**Test.** The case.

**Attempt to break it.** There is no fix to break.

**Cost.** None.

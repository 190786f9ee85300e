# Founding tokens, late renames and old serials are missed (open)

A reading of the code found these three. Each case shows its bug, and holds without its trigger.

| Case | How it shows | Cause |
|---|---|---|
| `ops-restore-misses-a-rename-after-the-last-audit-event` | A draft lands with only its renamed author's approval | A run with a read token copies the vote, but not the rename. The older audit stream explains both names, so the restore doubts neither |
| `ops-revoking-a-serial-again-after-a-restore-voids-nothing` | `token revoke --serial` exits with 0, and the sign-in's approval still counts | A restored vote knows its name, but not its token. Without the audit stream, nothing links the serial to that name |
| `ops-founding-tokens-make-no-audit-event` | No event names the first administrator's token | It is signed before there is a log |

The second is fixed for backups that hold the audit stream. The revocation takes the person's name from the stream, and voids that name's restored approvals, its passed checks of versions and its saves for a branch.
A draft also went on listing the votes that were void only by their name, and now leaves them out.
The cost is that revoking any later sign-in of that person voids them too. The test is `revoking_a_sign_in_after_a_restore_voids_its_approval`. No fix has been built for the other two.

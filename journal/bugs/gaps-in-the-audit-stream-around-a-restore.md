# Founding tokens, late renames and old serials are missed (open)

A reading of the code found these three. Each case shows its bug, and holds without its trigger. No fix has been built.

| Case | How it shows | Cause |
|---|---|---|
| `ops-restore-misses-a-rename-after-the-last-audit-event` | A draft lands with only its renamed author's approval | A run with a read token copies the vote, but not the rename. The older audit stream explains both names, so the restore doubts neither |
| `ops-revoking-a-serial-again-after-a-restore-voids-nothing` | `token revoke --serial` exits with 0, and the sign-in's approval still counts | A restored vote knows its name, but not its token |
| `ops-founding-tokens-make-no-audit-event` | No event names the first administrator's token | It is signed before there is a log |

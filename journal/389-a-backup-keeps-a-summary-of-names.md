# 389. A backup keeps a summary of names

## What holds today

Nothing of this: [entry 515](515-a-backup-is-whole-and-belongs-to-one-trunk.md) replaces it. Names come from the audit stream alone.

## The problem

Only an admin token may read the audit stream, so the stream in a backup can end before the votes do. A restore could not tell whether it did. It [trusted too much](bugs/ops-restore-misses-a-rename-after-the-last-audit-event.md) in one case, and [doubted too much](bugs/ops-restore-doubts-the-person-of-a-trust-rule.md) in another.

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Refuse a run with a read token while the stream is behind | One sign-in would stop the backups of lands |
| Doubt every name if the stream is behind | An administrator would have to bind each person again after most restores |
| Learn the renames from the accounts in votes | It misses an owner who has blocked, and has not voted since their rename |
| Send the renames with the position of the log | Chosen. They are few, and hold no subject |

A cluster in which an earlier restore has left a name in doubt reports no number. Otherwise a second restore would end the doubt.

A restore does not repeat the missed binding, because the summary has only a hash of the account. The person signs in under the older name until an administrator binds the newer one.

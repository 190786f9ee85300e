# 441. A restore doubts what its backup cannot show

## What holds today

Nothing of this: [entry 515](515-a-backup-is-whole-and-belongs-to-one-trunk.md) replaces it. Approvals lapse with a restore, and each account needs a binding if the audit stream has a gap.

## The problem

A restore took "the backup does not say" for "nothing has happened". That [counted an author's own approval](bugs/ops-restore-of-an-old-releases-backup-misses-a-rename.md), and [ended a block](bugs/mix-rename-after-a-restore-ends-an-older-block.md).

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Put every binding into the summary | A cluster of 0.2.0 has no summary |
| Doubt a name only if no sign-in in the stream explains its act | A former holder's sign-in would explain it |
| Doubt every name | A later rename cannot change who acted before it, so most of that work is needless |
| Doubt the names that acted later | Chosen. A run of 0.3.0 with an admin token records that it has read the whole stream, even of an old cluster, and so leaves no doubt |

The rule relies on replicas whose clocks differ by less than ten minutes.

# 441. A restore doubts what its backup cannot show

## What holds today

A backup without [a summary of names](389-a-backup-keeps-a-summary-of-names.md) cannot show that its audit stream is whole. Its restore doubts each name that acted on a draft after the stream's last event, or up to ten minutes before it.
A name in doubt may be anybody's. So its approval does not count, and its block counts as an owner's unless the vote names an account. The doubt passes through later backups, and ends when an administrator gives out the name again. [A block from release 0.2.0 stays in doubt beyond that](470-a-doubted-block-stays-doubted.md).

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

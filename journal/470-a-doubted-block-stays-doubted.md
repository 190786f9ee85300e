# 470. A doubted block stays doubted

## What holds today

Nothing of this: [entry 515](515-a-backup-is-whole-and-belongs-to-one-trunk.md) replaces it. A block that names no account stays under its name.

## The problem

[Entry 441](441-a-restore-doubts-what-its-backup-cannot-show.md) tied such a block to the doubt about its name. That doubt ends when the name is given out, and never begins for a name that last acted long before the audit stream ends. Both [ended a block](bugs/mix-old-block-ends-after-a-restore-and-a-rename.md).

Entry 441 argued that a later rename cannot change who acted before it. That is true, but the rename changes the name by which a policy means that person.

## The options

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Never end the doubt about a name | Its holder could never approve again |
| Doubt every blocker's name | It stops their approvals too, and still ends when the name is given out |
| Let every block from 0.2.0 count after any restore | It needs no rows, but revives the blocks of former owners even after a complete backup |
| Mark the events that the backup cannot explain | Chosen |

## The cost

After the restore of a backup by 0.2.0, a block by somebody who is no owner holds until it is withdrawn. Such a backup cannot show that its audit stream is whole.

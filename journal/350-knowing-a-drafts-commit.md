# Knowing a draft's commit from its text

## What holds today

None of this. The comparison is deleted, because [only a change id names a change](510-only-a-change-id-names-a-change.md).

## The design at the time

A push finds a fetched draft by the commit's author, date and subject. The code is in the gateway's `push/foreign_commits.rs`.

## The problem

[The record of served ids](305-git-ids-of-drafts.md) lacks what was fetched under 0.2.0 or before a restore. It also never knew a draft's commit after `git pull --rebase`, which changes the id.

## The options

Only the last was built, and none was measured.

| Option | Verdict |
|---|---|
| Put the record into backups | It helps neither the upgrade nor a rebase |
| Refuse every lower commit whose author has no address and is in UTC | A cherry-pick of two lands looks like that, and so do many CI jobs' commits |
| Derive the commits of all open drafts | Too much work for a push, and a rebase still hides the draft |
| Index the versions by time | Every older version would have to be added through the log |
| For a commit of that form, search the versions by time | Chosen. Versions are numbered in the order of their times, so a binary search needs no new data |

The search allows the replicas' clocks to differ by 15 minutes. The record is still read, because fetches need it anyway, and it also holds if a clock was further off.

## What cannot be known

- A draft that was saved after the backup is unknown to the restored cluster. Its commit looks just like that of a lost land, which users must be able to push again.
- After `--reset-author`, the fetched top of a stack has the same tree, parent and author as a squash. Only the message differs: a squash keeps both messages. So a push may take in a lower draft only if it quotes that draft's message.

[A later entry](379-a-drafts-commit-after-any-rebase.md) closes four gaps in this search.

# 37. Following renames when a pull merges

## What holds today

When the trunk has deleted a file that was changed locally, `pull` asks the history whether the file was
renamed, and carries the change to the new name. Only recorded renames are followed.

## The problem

A user who edited a file that somebody else had renamed got a conflict at the old path, and had to carry the edit over
by hand. In a repository where folders move while thousands of people write, that is the usual conflict.

## Finding the trunk's renames

| Option | Why not |
|---|---|
| Compare deleted and added files at each pull, as Git does | A checkout does not see additions outside its paths, and a mount would fetch contents for every pull |
| Put renames in the manifest | Every CI job would pay for it, and a manifest compares two trees, so it cannot describe a chain of renames |
| **Ask the history, only for a file that the trunk deleted and we changed** | Chosen. It takes two to four requests for each such file, and none for any other pull |

We measured none of the options. The price of our choice is that only recorded renames are followed. A land through
`POST /v1/land` records none. Each local commit records its own renames. For uncommitted work, we use the
renames that a commit would record.

## Applying them

A step in a pull's plan already means "merge this change into whatever is at that path". So a local rename only
redirects the trunk's step to another path. A rename on the trunk is merged before the plan is saved, and becomes two
plain steps. A killed pull therefore needs no new recovery code, and a test kills a pull at every system call. A rename
is followed only if no other change uses the new name. Otherwise the user gets a conflict at the old path, as before, and
nothing is lost.

If a commit renames a file and that file conflicts, the commit keeps the trunk's version under the new name. A commit
without a rename drops its change to a conflicting file instead. If a renaming commit did the same, `revert` would delete
the file under both names.

Two cases are left out. Files that were added to a renamed folder do not follow the folder. Two renames of one file to
different names leave both files.

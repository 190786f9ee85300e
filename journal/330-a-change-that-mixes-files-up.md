# A change that may have mixed files up

An edit ends a file's identity if another file of the same changeset explains it at least as well. That is so if the other file's new version is as close to the old one, or its old version is as close to the new one, unless the other file's own two versions are as close to each other. The rule is `may_be_mixed_up` in `crates/core/model/src/mix_up.rs`. Working copies and the server apply it to each land that they merge across, and to their own commits and drafts. The outcome is always a conflict.

Equal contents no longer count as proof that two paths are one file. Each replay across lands asks the history.

## The problem

[The rule for a file's identity](281-the-identity-of-a-file.md) saw only deletions. One land that renames a file and reuses its name, swaps two files, or moves one over another, deletes nothing at that name. Four callers also skipped the history if the file at the name was unchanged.

## The options

| Option | Verdict |
|---|---|
| Let `commit` record a rename from a path that it writes again | Not built. It needs a new feature level, and misses lands over HTTP, imports and all earlier history |
| Look only for an exact copy among the land's files | Not built. It reads no content, but a rename usually changes a line too |
| Compare only the old and the new base | Not built. Later edits blur the evidence, and a checkout sees only its own paths |
| Compare the contents within each land, when a merge crosses it | Chosen |
| Move the edit to the closer file | Rejected. A copy followed by an edit of the original gives the same files, so that would be a guess |

## The cost

Nothing was timed. For each file that both sides have changed, and each land of several files that has edited it, a merge reads that land's list of changes and up to 50 small contents. The server holds those lists in the request's memory budget.

A pull across two or more lands asks for the history of each edited file. One request rules out a whole folder that no land has touched. Such a pull gets a retryable error while a replica rebuilds its path history.

A change that copies a file and edits the original conflicts with a concurrent edit of that file.

## What the rule cannot see

- A file that is renamed and rewritten by more than half, while a file closer to the old one takes its name. Nothing tells that from an edit and a new file.
- In a change of more than 17 files, an edited version that is not among the 16 nearest in size. [A later choice of files](373-which-files-are-compared.md) has narrowed this.
- A command that stays on its base, or `undo`, compares only the working copy's own contents while it is offline.

# Checking that a replay loses nothing

Every edit of a replay passes through a three-way merge, and that includes the deletion in a rename. If the files beneath the edit are older than those it was written on, the replay is first tried there and back. The command refuses unless each edit comes back whole. The check is `RoundTrip` in `crates/client/working-copy/src/working_copy/round_trip.rs`.

## The problem

A merge has three outcomes for each part of an edit: the part is applied, it conflicts, or the other side has it already. On newer files the third outcome means that the part has landed. On older files it means that the part takes back a later change, and the part is lost when that change returns. [Four bugs](bugs/wc-pull-to-drops-a-committed-rename.md) had this cause.

## The options

| Option | Verdict |
|---|---|
| Check each clean merge of the real replay, as release 0.2.0 did | It misses a file that also has a conflict, and an edit that waits behind one |
| Demand the round trip of every replay | A pull would refuse whenever a colleague has landed the same change |
| Make a conflict of the lost part | No marker can show the removal of a line that the file does not have, and resolving the conflict would lose the part all the same |
| A trial replay that takes our side of each conflict, and merges each result back | Chosen. Nothing waits in the trial, so it reaches every layer |

Only the last option was built. `commit --amend --into` also compares the working files before and after, since an amend must not change them.

An edit that is made while a command is going back cannot be refused any more. If it fails the check, its file becomes a conflict.

## The evidence

A seeded test moves random commits and edits to older files by `undo`, `pull --to`, `unshelve` and `commit --amend --into`, keeps our side of each conflict, and returns. The files must be as they were, whether or not the command refused.

# Which files of a change are compared

[Entry 394](394-one-pass-over-a-change.md) has replaced this choice.

To tell whether [a change has mixed files up](330-a-change-that-mixes-files-up.md), a file is compared with every added and deleted file of a similar size, and with every exact copy. Of the other edited files it is compared with 96: the 32 nearest by folder, by name and by size.

## The problem

The first rule looked at 16 written and 16 deleted files. Moving a folder of 12 files over another already escaped it, and an edit reached the wrong file.

## The options

| Option | Verdict |
|---|---|
| Also take the deleted files with the most similar names | Not built. It misses a move under a new name |
| Compare with every file | Not built. After a land that edits 90,000 files, each merge of one of them would fetch up to 180,000 contents, also in the queue |
| Make a conflict beyond a bound | Not built. Each sweeping edit would conflict with all open work in its files |
| Look up what the land replaced, and bound only the edited files | Chosen. A reused name adds a file, and a move over another deletes one |

## The cost

Nothing was timed. For each land of several files that edited a contested file, a merge looks up all of the land's paths in the tree before it. For each contested file it goes through that list, and reads the chosen contents in batches of 4 MiB. A land that adds thousands of files makes such a merge read most of them.

## What the rule cannot see

- Two files that trade places and are both edited, if they are far apart in folder, name and size, in a land that edits more than 96 other files. The same holds for one step of a chain of moves.
- A file that is moved over a similar one and given one of that file's own lines, while a third similar file takes its name. The contents are then those of a version that passes from staging to production, which must merge.

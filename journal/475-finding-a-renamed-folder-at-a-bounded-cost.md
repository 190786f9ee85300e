# 475. Finding a renamed folder at a bounded cost

## What holds today

The search is gone: [the server judges paths, and nothing else](526-the-server-judges-only-paths.md).

## The design that was built

A submit, a rebase and every read or list of drafts asked whether the trunk had renamed a folder to which a draft added a file.

1. The path index gives the topmost folder above each new file that was touched since the base and is empty now. Nearly always there is none.
2. The base's tree gives the files which that folder had, and the index gives the last land that touched each.
3. Each of those lands is read once. For each move, only the deepest folder that it shares with a new file is kept, because that folder is gone if any above it is.
4. The trees of the base and the head decide.

A branch's index counts no files, so there all lands since the base are read. A branch's total size is limited.
For the draft's own moves, a bisection over the depths finds the topmost folder that the draft vacates.

The search on the trunk ends after the work of reading 2,000,000 changes. A folder that is gone then counts as renamed, because a needless conflict is better than a stranded file.

## The problem

The first version [copied every folder's path](bugs/draft-list-beside-a-deep-draft-takes-gigabytes.md), [read a land once for each folder](bugs/draft-in-many-deleted-folders-stops-every-list-of-drafts.md), and [read only a folder's last land](bugs/draft-submit-strands-a-file-if-a-folder-moved-in-two-lands.md).

## The options for finding the lands

They were judged by reading the code, and only the last was built.

| Option | Verdict |
|---|---|
| Read all lands since the base | An old draft on a busy trunk would cost each list minutes |
| Ask the history of each folder | Each query reads all lands since the last checkpoint, so 16,000 folders repeat the bug. The history is also unavailable while it is derived |
| Scan the index for the rows beneath the folder | Each scan passes over all unflushed rows, under a lock that the log needs |
| List the folder in the base, and read one row for each file | Chosen. With 96,000 files in 16,000 folders, a list takes 0.5 s in a debug build, where it had timed out after 60 s |

## The cost

The server goes by the recorded sources of files. So a folder that one land has copied and a later land has deleted can count as renamed, although a pull sees no conflict. A pull and a save settle it.

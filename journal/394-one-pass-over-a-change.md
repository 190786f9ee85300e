# 394. One pass compares a file with all others of its change

**Today.** To tell whether [a change has mixed files up](330-a-change-that-mixes-files-up.md), a contested file is compared with every file of that change that has between a third of its size and three times its size. The rule does not depend on how many files the change has.

## The problem

[Entry 373](373-which-files-are-compared.md) bounded the edited files at 96, and made an exception for files that keep a line of their own. Each sent an edit into the wrong file. It also read all added files again for each contested file, so a rebase timed out.

## The options

| Option | Verdict |
|---|---|
| Keep the lines of the whole change in memory | Not built. The memory would grow with the land |
| Judge every file of the land once, and cache the verdicts | Not built. For files from one template, that compares all pairs although one file is contested |
| Skip files whose size differs by more than the edit | Not built. A comment that is added during the move changes the size, and not the lines that count |
| Index the contested files, and stream the others past them | Chosen |

A merge announces the files that it will follow. The first question about a land then judges them all. A text that is at most `n` lines from a version must have one of any `n + 1` lines of that version.
So the index holds only that many of each version's rarest lines, and misses no match.

## The exception

Two histories give the same contents: a version passes from staging to production, or staging is moved over production and given its name line. A land over HTTP records nothing else, so no rule can merge the first and stop the second.
A conflict costs one `resolve`, and a wrong merge goes unseen, so both conflict. A promotion still merges if at least as many lines tell the files apart as pass between them.
A move that leaves no more to see than such an edit is an edit, as far as any contents can show.

## The cost

These figures are from a debug build on a busy machine, with a folder as the blob store and files of 2.5 KB.

| The land that is crossed | Contested files | `draft rebase` | `pull` |
|---|---|---|---|
| Adds 10,000 files | 300 | 1.7 s, and a timeout before | Not timed |
| Edits 30,000 files | 100 | 2.8 s | 13.5 s |
| Edits 10,000 files that differ in one line | 100 | 2.1 s | 6.5 s |

A merge of one file across a sweeping land now reads up to twice that land's contents, where it read about 200 files. A checkout of a few paths fetches those too.

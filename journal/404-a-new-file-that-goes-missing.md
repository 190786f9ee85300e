# 404. A release refuses while an ignored file could be a missing new file

**Today.** Nothing of this: [entry 505](505-ignored-files-without-guesses.md) replaces it.

**The decision was** that a working copy remembers each tracked or newly ignored file that goes missing before its commit, with the time stamp of the last operation. `release` refuses while an ignored file could be that file.

## The problem

`mv` leaves no record. We guessed the new place of such a file by its name, and `release` deleted the file after each wrong guess.

## The options

| Option | Verdict |
|---|---|
| Follow the inode | Not built. An editor's save replaces it, and a file system reuses its number |
| Follow equal or similar contents | A rewritten file escapes. Equal contents are still used to name the new place |
| Refuse while any ignored file exists | Not built. Every deletion would then block a release |
| Refuse while an ignored file could be the missing one | Chosen |

A rename or a write stamps a file. The move of a folder stamps the folder, and keeps the names of its files. So only a stamped file, or a namesake beneath a stamped folder, can be the missing one.
The doubt ends with `track --undo`, and never begins if another file holds the last known content.

We first assumed that the snapshot of `track` held that content. It was taken before the file counted, so `track` now adds the file to it.

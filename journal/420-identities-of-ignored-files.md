# 420. Recognizing an ignored file after a move

**Today.** No identities are recorded. [Entry 505](505-ignored-files-without-guesses.md) replaced this decision.

## The problem

Only the renames of tracked files showed that a folder had moved away from its ignore rule. A folder without tracked files has no such rename, and a folder with a similar successor looked copied. Secrets landed in both cases.

## The options

| Identity | Outcome |
|---|---|
| The name alone | Not built. Any new namesake of a deleted build product would be refused |
| The inode number alone | Not built. File systems reuse the numbers at once |
| The inode number and birth time | Chosen for checkouts. It survives a rename and an edit in place |
| The inode of a mount's upper layer | Not built. It needs a new request to the node cache |
| The name, size and mtime | Chosen for mounts and for file systems without birth times. It survives the move of a folder above, but no edit or rename of the entry itself |

The record is a cache beside the state, so the state's format is unchanged and `status` syncs nothing. An ignored folder adds at most 200 entries to its own, however many files it holds.

## What the first version got wrong

- It refused a file that had been renamed, as a download is from `data.part` to `data`. A later commit of another file then hid it. A file must now keep its name.
- It refused a copy with the same mtime in a mount, and a hard link in a checkout. The old path must now have lost that identity.
- After the user had confirmed a moved folder, it went on refusing each new file there. A commit now sets aside the moves that it confirms, and `undo` brings them back.
- It missed a secret that no command had seen. So the search by renames now also counts a similar successor as a move if its folder is new. In a checkout, that folder is no older than the moved one. A mount knows which folders the user has made.

The random test of a day's work took every hidden file to have the name of its one rule. A command may hide an uncovered file at any path, so the test now follows such files by the warnings of `status`.
That test also took the old name of an uncovered file to have no change. With the seed 3011289009922589042, a pull put another file there, and the refusal was still right. The test now requires that the uncovered file has none of that other file's words.

## What remains

A file that no command has seen ignored, in a folder whose move no tracked file shows, looks like any new file. In a mount, so does one that has changed since the last command. So does one that leaves a large ignored folder, if it was not among the recorded entries.

A copy of an edited file passes for a move if its folder is older than the original's. An overlay makes a folder anew at the first write in it, so that is likelier there. The cost is a refusal, and only if the copy's folder has a new file that a rule would hide beside the original.

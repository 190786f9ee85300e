# 531. A mount's times change when a plain checkout's do

**What holds today.** A step between the layers (a copy-up, a stub, or dropping a landed copy) changes no time. Every real change moves the ctime forward, also across restarts. A pull gives new times to exactly the files and folders in which it shows.

## The mistake

[Page 112](112-times-and-numbers-in-a-mount.md) kept only the mtimes of files. The rest followed from how the layers happen to be stored, and a trial of reported faults found three results:

- A stub showed its mtime as its ctime, so `ccache` took a moved header for the one that it replaced.
- A pull touched an upper folder only if its inode was in memory, so `make` missed a deleted file after a restart.
- A copy-up changed the times of the folders above it, so `tar` said "file changed as we read it".

Reading the code showed more of the kind. A land set a file's ctime back to its mtime. A pull changed the times of all folders above a file without telling the kernel. A copy-up changed a folder's size, and its group beneath a set-group-id folder.

## Options

Only the chosen options were built.

| Problem | Rejected | Chosen |
|---|---|---|
| No call can set a ctime | Extended attributes: symlinks cannot have them, and setting one changes the ctime. Recording every time of every file: a journal write for each `write` | **A record of the real ctime and the one to show**, only after a step between the layers. The next change deletes it. If that is lost, the real ctime no longer matches |
| Which folders a pull changes | All folders above each file: builds run again, and `tar` fails. Comparing both trees everywhere: each pull would fetch what nobody has read | **Compare them where the mount has ever shown the folder**, which [the inode numbers](532-inode-numbers-in-a-mount.md) tell. Elsewhere no program knows the old time |

The match of the real ctime is not enough by itself, because a change may fall in the same tick of the clock as the copy-up. Every doubt is settled towards a newer time, which costs a rebuild and hides nothing.

## The test, and what it found

`mount_times.rs` runs the same random edits and commands in a plain checkout and a mount, with restarts, kills and dropped caches between them. After each step it compares which attributes have changed.

Its first run failed on the new code. The key of a ctime was the path's XXH3 hash under another seed. For inputs of up to three bytes, XXH3 only mixes the seed into the input, so one path's ctime had the key of another path's mtime. Keys now hash both parts as data.

## Cost

A copy-up makes about six more system calls for each file or folder. `mount_speed.py --files 4000 --new-files 2000` showed no change beyond the noise of a busy machine, with unoptimized builds and all changes of pages 530 to 534:

| Milliseconds, in a mount | Before, two runs | After, three runs |
|---|---|---|
| First read of all files | 1,052 and 1,285 | 909 to 1,204 |
| `make` | 1,579 and 1,678 | 1,462 to 1,922 |
| `status` | 25 and 27 | 25 to 27 |
| `pull` | 159 and 208 | 104 to 137 |
| Writing the new files | 1,108 and 1,258 | 780 to 1,678 |
| Landing them | 3,069 and 3,971 | 2,298 to 3,843 |

A third run of the old code ended with an error of `make`, whose message was not kept. Four more runs did not repeat it.

## What remains

A write through a memory map changes the times only when the kernel sends the page. Access times are not kept across a land.

# 534. Watchers hear of the files in a folder that a pull deletes

**What holds today.** A pull in a mount replays the deletions inside a deleted folder, from the bottom up, before it tells the kernel that the folder has gone.

## The mistake

[Page 62](062-inotify-events-in-a-mount.md) gave up these events, because the replay could not enter a folder that had been invalidated. In a buyer's trial, Bazel with `--watchfs` then left a file out of its globs once a backout had brought it back, and exited 0.

## Options

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Replay before the base moves | A watcher that looks at once would still find the file |
| Open all such folders before the move | It needs a descriptor for each folder |
| Replay after the invalidation, in a stand-in folder | A watch hangs on the old inode, and the invalidation ends that watch |
| **Invalidate all else, replay, and then invalidate the deleted folders** | Chosen |

The kernel may have dropped the folder's name while a watch keeps its inode. So the replaying thread is shown the old inode again, in an answer that expires at once.
The events follow from the pull's list of files, so they need no fetch.

## Cost

A pull waits for one `unlink` for each file in a deleted folder that the kernel knows, and for at most 10 s in all. Events that are still due then are lost. The wait was not measured.

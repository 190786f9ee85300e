# 62. Telling file watchers about a pull in a mount

## What holds today

After a mount has moved to a new base, one thread of the node cache replays each change as a system call on the mount. The FUSE server
recognises that thread's requests and changes nothing, but the kernel raises the usual inotify events. `pull` waits up to 250 ms for the events. The files in a deleted folder [get events too](534-events-in-a-deleted-folder.md).

## The problem

A pull in a mount only invalidates the kernel's cache. The kernel raises inotify events for system calls and not for invalidations,
so editors and watchers went on showing the old files.

## Options

Only the chosen option was built. Its cost for each changed name was not measured.

| Option | Verdict |
|---|---|
| Write the changed files into the upper layer, as in a checkout | Fetches contents that nobody may read, which a mount exists to avoid |
| `FUSE_NOTIFY_DELETE` alone | Reaches a watch on the file itself, but not a watch on its folder. It is used for that case |
| Replay every change as `unlink` and `mknod`, in place of the invalidation | For a moment the kernel would cache that a modified file is missing, and a scan could take it for deleted |
| **Invalidate first, and then replay only what is true** | Chosen. A replay that fails or is dropped costs an event, never a wrong answer |

The kernel creates only a name that it believes to be missing, and deletes only one that it believes to exist. So the replaying thread's lookup gets the
old state, in an answer that expires at once. The server then confirms the `mknod` or `unlink` only if the tree shows that result.

A replayed `unlink` on any other file system would really delete a file, as in the folder that a stopped mount uncovers. The thread therefore
opens the parent folder and calls `fstatfs` on it, and goes on only if this very mount has seen that request.

## What failed

The first version lost the event for a deleted folder. It tried to enter the folder to replay the deletion of its files, and the kernel then
cached that the folder was missing.

## Limits

- If a program looks up a name between the invalidation and the replay, a new file gets `IN_MODIFY` without `IN_CREATE`, and a deleted file gets no event in its folder.
- An executable file could not be started while the thread has it open for writing, so its `IN_CLOSE_WRITE` comes from [a stand-in](bugs/wc-pull-in-a-mount-raises-no-close-event-for-an-executable.md).
- Telling a new name from a modified one needs the tree nodes of both bases. They are fetched for the folders that the kernel knows, whether or not anybody watches.

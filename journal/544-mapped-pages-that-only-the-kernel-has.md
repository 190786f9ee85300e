# 544. Mapped pages that only the kernel has

**What holds today.** A mount learns of a write through a memory map only when the kernel sends the page, which can take 30 s without `msync`, `munmap`, a `close` or a command.
Until then the file keeps its times, and a killed node cache loses the page. `status` names a file whose pages came after a pull had replaced it.

## The problem

An independent tester tried to close the gaps that [page 530](530-held-pages-in-a-mount.md) and [page 531](531-times-in-a-mount.md) admit, and found one more.
The note of a loss needs the dead mount, because only that remembers a failed write-back. If the user unmounts it by hand, or its container has ended, nobody is told.

## Options

None was built. Each verdict comes from reasoning about the kernel's FUSE code.

| Option | Verdict |
|---|---|
| The kernel's write-back cache, under which a page fault sets the times | Every `write` would then succeed at once and fail later, so the risk of maps would spread to all files |
| Answer `open`, and let the attributes of files that are open for writing expire | It made reads slow, and a `stat` still could not tell whether a page is dirty |
| Warn after every kill whose dead mount has gone | Nearly every warning would be false, and would stop `release` |
| `syncfs` ten times a second | It would shorten both gaps, and close neither. Each `open` raises an inotify event unless the mount gets an unlisted folder for it. It can also make `umount` fail, and clear the error on which the note relies |

The last option is the one to build if the 30 s turn out to matter. POSIX promises a map's times and its durability only at `msync`, and a program that calls `msync` gets both.

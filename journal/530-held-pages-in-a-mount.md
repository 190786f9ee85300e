# 530. A mount holds the mapped pages that it cannot save

**What holds today.** A mount answers the kernel's write-back at once, and never refuses it for want of the cluster or of disk space. Pages that the upper layer cannot take go to a log, or to memory if the disk is full.
Each command saves them first, or fails and names the file. A loss that nothing can prevent leaves a note, of which commands warn.

## The mistake

The mount treated a write-back like a `write`: it copied the file up, and answered an error if that failed. But no program waits for that answer. The kernel marks the page as clean and goes on showing it.
A trial of faults that users of other systems have reported showed it in an outage: the file read with the new bytes, `status` said "Nothing to commit", and `release` exited 0.

The earlier fixes ([113](113-mapped-writes-in-a-mount.md)) only made the kernel send its pages in time. The same loss had five more ways in: a full disk, a purge, a pull that had replaced the file, `daemon stop` and a kill.
A file in a folder that a pull had deleted was even taken for one that the user had deleted.

## Options

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Retry until the copy-up works, like a hard NFS mount | `munmap` would hang for the whole outage, and for ever after a purge |
| Copy up when a file is opened for writing | The mount hears of no `open`, and answering it made reads slow. It does nothing for a full disk |
| Record the loss, and invalidate the page | Honest, but it loses an edit that could be kept |
| Hold the pages in memory only | A restart during the outage would lose them |
| **A log for each file, with memory as the fallback** | Chosen |

Every first write-back to a landed file takes this path, also when all is well, so the path is in daily use. A background task then saves the pages.

The log names its file by path. A first design appended a record at each rename, but a kill between the two could have applied the pages to another file. So a rename, like any other change, saves the pages first or fails.
A stub keeps a pull from taking the name, and lets the next server find the file without the cluster. A file that a pull has replaced already gets a name among the displaced files, as in a checkout.

## When the server ends

A stopping server writes the pages back, and then invalidates the files that `/proc/PID/maps` shows with a shared writable map. The next access gets `SIGBUS`. Invalidating every file would also kill programs that merely run from the mount.

After a kill, nobody can save the pages. Before the dead mount is detached, the same search names the files that are still mapped. For a map that has ended, `syncfs` on the dead mount reports that a write-back has failed, but not of which file.
A note is an empty file, so a full disk has room for it.

## Cost

Pages that arrive during a copy-up are written twice. Each command lists the state folder once more. While a change cannot be saved, commands fail, also those that otherwise work offline.

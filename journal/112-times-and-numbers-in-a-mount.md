# 112. Times and inode numbers in a mount

**What holds today.** A file of the base has the time at which the mount was made, or at which a pull last changed its content. [Page 531](531-times-in-a-mount.md) adds ctimes and folders, and [page 532](532-inode-numbers-in-a-mount.md) replaces the inode numbers below.

## The problem

Both lived only in memory, and changed when the kernel forgot a file ([the bugs](bugs/wc-mount-forgets-times-and-inode-numbers.md)). None of the rejected options was built.

## Times

| Option | Verdict |
|---|---|
| The time of the land that last touched the file | It needs path history for every `stat`. A land from before a build can also be pulled after it, and `make` would miss it |
| Record each file's time when it is first shown | A file that is first seen after a pull still needs to know whether that pull changed it |
| **A journal of the paths that pulls have changed** | Chosen. A record takes 16 bytes, so a mount that sees all of 3 million files change keeps 48 MB, and up to twice that before it compacts |

A file that the user has landed keeps the time of the edit. The journal is synced before the new base is saved. If the node cache ends before then, the next start compares the saved base with the state's, and gives the differing files new times.

A pull's list may name a file that was changed and changed back. The mount compares contents where it has the old tree without a fetch. Otherwise the file gets a new time, because fetching the old trees would make each pull pay for files that nobody has read.

The first time is 20 ms before the mount was made. The kernel's clock for files is coarse, and an edit in the first milliseconds would otherwise look older than the files around it.

## Inode numbers

| Option | Verdict |
|---|---|
| Never drop an inode | One walk of 3 million files would stay in memory for good |
| The upper layer's own numbers | A copy-up would change the number |
| A hash of the path | Renaming a folder would renumber all that is in it |
| **A hash of the folder's number and the name, and keep the exceptions in memory** | Chosen. The exceptions are renamed files, hard links, and files whose number was still in use |

The FUSE library uses one number both for the kernel's requests and for `stat`. So a number can now come back for another file, once the kernel has forgotten the first. A move of the base holds the old inodes until the kernel has been told of them, so that no notification reaches the wrong file.

# 139. Keeping a busy host off the kernel's table of inodes

## What holds today

- Jobs may look up 100,000 files a second themselves, with a burst of 250,000. Each further overlay is *preloaded*: the node cache gives each file a second link, looks it up through the overlay, and removes the link again.
- A checkout that finds the memory full waits its turn while other trees keep coming and going, instead of taking the slower image.
- **A busy host no longer collapses, but its p99 with 60 jobs is far from the target of 2.5 s.**

## The problem

With 3 million files, `dense` had a p99 of 13 to 32 s, and the host waited for the lock on the kernel's table of inodes. These machines boot with 524,288 buckets in that table, and the lock is held while a bucket's chain is walked.
A large repository's blob store fills the table with millions of inodes, which probably explains why a small repository did not collapse. With 400,000 files and 6 million unrelated inodes, 0.1.0 collapses in the same way.

## The design

[Trees](138-trees-that-jobs-inherit.md) remove EROFS's half of the entries, since a tmpfs enters none. Overlayfs leaves out a file whose lower inode has several links, and decides that only at the lookup.
So the second link need last only for a lookup that the node cache makes before the job can see the overlay. The job finds one link and a still ctime. Folders are still entered.

**Our wrong guess** was that this would cost 0.15 s, and could always be on. A first version raised a lone warm job from 1.7 to 1.9 s to 2.3 to 2.6 s, although its reader fell from 1.2 s to 0.6 s. Hence the budget.
A preloaded file gets a new inode number at its first write. By our reading of the kernel, an inotify watch on such a file itself is also lost if the kernel reclaims the file's name.

We did not build a queue in front of `checkout`, because the contention arises after the command has returned.

## Results

`dense --past-jobs 40 --spacing-s 30` ran on 32 quiet cores with 400,000 files, alternately, and no answer was wrong. Unrelated inodes stood in for a large blob store. By a mistake they grew by a million with each run, from 6.5 to 11.5 million.
The scaled p99 divides a larger job's time by its size over 60,000. Jobs share more in this repository than in one of 3 million files, which we did not run. We did not measure trees and preloading apart.

| | 0.1.0 | Now |
|---|---|---|
| 30 jobs: p99, s | 23.6, 25.0, 26.0 | 5.0, 5.7, 8.4 |
| 30 jobs: scaled p99, s | 11.9, 12.4, 14.5 | 2.5, 4.03, 4.01 |
| 30 jobs: finished per second | 1.0, 1.1, 0.9 | 2.5, 2.3, 2.1 |
| 60 jobs: p99, s | 72.9, 70.0, 71.3 | 12.8, 11.7, 12.4 |
| 60 jobs: scaled p99, s | 35.2, 35.1, 43.5 | 7.4, 5.1, 7.2 |
| 60 jobs: finished per second | 0.8, 0.8, 0.8 | 3.2, 3.1, 3.2 |
| CPU time for a job, s | 23.9, 23.7, 25.3 | 5.3, 5.1, 5.5 |

A job still costs twice what it does alone, and 3.5 to 3.8 s of that is in the node cache. The next step is a profile of this run. We suspect the locks of the one tmpfs, the folders' entries in the table, and unpacking files that running jobs hold.

[Entry 253](253-the-release-against-its-predecessor.md#each-run) has later runs with 3 million files and no unrelated inodes, which agree with these.
One pair of runs of the standard burst, with 40,000 files and 200 jobs, gave a p99 of 146 ms for 0.1.0 and 112 ms now, and 100 and 98 ms of CPU time for a job. The host was noisy during the first of them.

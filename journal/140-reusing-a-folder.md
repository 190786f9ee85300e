# 140. Reusing a runner's folder

**Superseded by [entry 296](296-reuse-keeps-nothing.md): no file is kept.**

Most fleets run kernels that cannot mount our overlay, so each job writes and removes all of its files. `checkout --reuse` keeps the files that the last job left untouched. **It is slow so far:** one run on ext4, with 95% of the bytes held, cost 3.6 s of CPU time, 2.7 s of it in the command. That has not been profiled.
A prototype needed 1.4 to 1.6 s of CPU time on a tmpfs for a job that shared half of its 60,000 files, and 2.8 to 3.2 s on ext4.

| How to know that a file is untouched | Verdict |
|---|---|
| Hash every file | Always right, but it reads every byte again, which we estimate at 0.75 s |
| Its ctime is older than the last checkout | Wrong: a job that swaps two folders changes no file's ctime |
| Watch the folder with inotify | It needs a process that outlives every job |
| **Record a hash of its path, content id, mode, inode and ctime** | Chosen. It takes one `stat` for each file, and a damaged record only costs time |

A write through a memory map changes no time on a tmpfs, so kept files are hashed there too. The record is seeded with the boot id, because a power cut may tear a file and leave its times.

The flag is off by default, because it deletes work, and because a process that the last job left behind can reach the next job's files. It is not a new method: an overlay is simply released and made again, and [inherits its files](138-trees-that-jobs-inherit.md) that way.

Next, measure `job-cost --checkout-flag=--reuse --checkout-flag=--method=plain --keep-folders`, and add a test that kills the command at each step.
In a trial by hand with 2,400 files, 44 plain and 24 overlay checkouts were killed at random moments. The next `--reuse` gave exactly the right files each time.

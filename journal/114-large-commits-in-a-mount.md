# 114. A large commit in a mount syncs once

**What holds today.** A commit of more than 512 files asks the mount to sync its whole file system, as it does in a checkout. A mount supports `O_TMPFILE`, through which such a commit stores its contents.

## The problem

Landing 16,000 new files in a mount took 94 s in release 0.1.0, and 32 s with the kernel's caching. The kernel does not pass `syncfs` on to a FUSE server, so the commit synced each file and each stored content by itself.

## Options

| Option | Verdict |
|---|---|
| `FUSE_HAS_SYNCFS` | It needs root and a recent kernel, and the command cannot tell whether it is in force. Not built |
| Let the `fsync` of one special folder sync everything | A node cache of 0.1.0 would report success, and sync only that folder. Not built |
| **Let the removal of one extended attribute sync everything** | Chosen. An older node cache refuses it, and the commit then syncs each file |

## Measurements

Each figure is one run of `mount_speed.py --new-files 16000`, on a machine with a load of about 100. The two changes were measured only together.

| Where | Landing in a mount, before | After | In a plain checkout |
|---|---|---|---|
| An ext4 of its own, on a loop device | 46.1 s | 18.6 s | 6.4 and 6.8 s |
| tmpfs, where a sync is free | 14.8 s | 10.7 s | 8.3 and 6.1 s |
| An ext4 that several builds were writing to | 31.9 s | 43.9 s | 5.5 and 12.0 s |

The last row is the cost: `syncfs` also waits for what other programs have written. In that run, a `status` in the plain checkout waited 25 s for the same reason.

The target of 10 s is missed. What remains is several requests for each file, which one thread answers. `status` with those files takes 0.9 to 2.5 s, where 0.1.0 took 24 s.

# 396. A command syncs the whole disk only if little else is unwritten

**Today.** A working copy calls `syncfs` only if the machine's unwritten bytes are at most 256 KiB for each file that it must sync. Otherwise it calls `fsync` on each file and folder. The exceptions are the repair after a power cut, and a checkout that cannot be listed or changes while it is synced.

## The problem

`syncfs` also waits for all that other programs have written. The rule above held only up to 512 files, and not for the first pull of a plain checkout.

We wrote 2.5 GB to an ext4 file system on a loop device before each command, and asked `filefrag` afterwards whether the command had forced those bytes out. The checkouts had 1,000 files, and each pull changed 600.

| Command | Forced them out before | After |
|---|---|---|
| `checkout`, plain or overlay, and `mount` | No | No |
| `pull`, plain or overlay | Yes | No |
| `release`, plain or overlay | Yes | No |
| `pull` and `release` in a mount | No | No |

The device was in memory, so every command took less than 1 s, and the times show nothing. We had wrongly guessed that `checkout` and `mount` call `syncfs` too.

## The options

| Option | Verdict |
|---|---|
| Always sync file by file | Not built. A quiet machine would pay one `fsync` for each of 90,000 files |
| Do not sync a plain checkout before its first pull | After a power cut, a torn file would pass for an edit |
| Apply the one rule to every size, and to that first sync | Chosen |

The kernel still syncs the whole disk when an overlay is unmounted, but in the background.

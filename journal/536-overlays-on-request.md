# 536. Overlays only on request, and their inode numbers

## What holds today

`auto` writes plain files. `volatile` and `overlay` mount an overlay, with `xino=off`. `memory` is another name for `volatile`, and a tmpfs that an earlier release has left can still be released.

## The mistake

`auto` [chose an overlay by itself](029-checkout-methods.md), so every difference between overlayfs and a disk was a fault of default settings. Each was met with one more condition: the current folder, a FUSE mount, an ACL, a long path.
No condition can foresee a memory map that keeps old bytes. The rule that ends this: nobody gets an overlay without asking. A runner that set no method loses speed until it sets `volatile`.

[A tmpfs for each job](295-a-tmpfs-for-each-job.md) had stopped saving CPU time once it handed no files on, and a reboot deleted its commits. It was removed without a new measurement.

## Inode numbers

With `xino=on`, the kernel puts a layer's number into the top bits, so every checked-out file had a number above 2^63. Node.js rounds 2,048 of those to one, and `walkdir` listed 41 of 420 entries with no error. A 32-bit `stat` failed.

| Option | Verdict |
|---|---|
| `xino=off` | Chosen. Files keep their layer's small numbers, under a device number for each layer |
| `xino=on`, with the lower numbers 2,048 apart | A tmpfs counts up by one, and an EROFS number is a position in the image, so each inode would take 64 KiB. 32-bit programs would still fail |
| More layers, which moves the layer's bit down | The most that overlayfs allows reach only 2^55 |
| All layers on one file system | The lower files would be written to the job's disk, which is the cost that an overlay avoids |

Only the first was built. The others follow from how overlayfs and EROFS compute the numbers.

**One cost is `du -x`,** which skips each file whose device differs from its root's. It gave 76 KiB for a folder of 8,840 KiB. `find -xdev`, `tar --one-file-system` and `cp -ax` compare only folders, and stay right.
**The other is that a folder's number lasts only while the kernel caches the folder.** This was overlooked at first, and an older test of mounts showed it. GNU tar makes some symlinks last, and then fails if their folder's number has changed.
No setting avoids both these costs and the rounding. A build that always and silently leaves out files is worse than a size that is too small, or an error when memory is short.
A lower layer that chooses its own numbers, as a FUSE server can, could space them and turn `xino` on again.

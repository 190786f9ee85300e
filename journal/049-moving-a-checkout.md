# 49. Making `pull` cost only what changed

## What holds today

The cost of `pull` follows the number of changed files, and not the size of the checkout. It is about 15 ms
plus a third of a millisecond for each changed file. The target of 30 ms for 100 lands is missed in a checkout
of 60,000 files.

## The problem

After 100 lands, `pull` took about 105 ms in a checkout of 60,000 files, of which about 90 had changed. The target is
30 ms. The last report blamed the syncs. But they were less than half of the cost: a `volatile` overlay, which syncs
nothing, still took 51 ms.

A *move* is one pull that brings a checkout to a newer trunk number. The figures here are medians on two cores of a
**busy** machine, whose disk is ext4 without a journal. The variants alternated from one move to the next. Two runs of
the same code differed by 2 ms. The report (`b393457:reports/job-machine.md`) has the figures from a quiet machine.

| Found, by `strace` and `perf` | Change |
|---|---|
| The list of all base files, 5 MB, was read, checksummed and scanned. It was also rewritten after every 1,000 changes | The list has an index of blocks, each with its own checksum. Changes gather in further lists, each at most a quarter of the size of the one before |
| There were 4,355 calls of `openat`, since each access to a file walked its path one component at a time | One `openat2` that refuses symlinks. The old walk remains for paths that cross a mount, and for old kernels |
| Each file's bytes took one call to the node cache | One call fetches 48 small files |
| There were 391 calls of `fsync`, for each file and for each folder above it | Two calls of `syncfs`, if the machine has little else to write |
| An overlay copies each folder to its upper layer on the folder's first change, under a lock of the whole file system | Those copies are made while the new files are being synced |
| Every command mounted and unmounted a file system, to find the overlay's layers | It does so only when it needs the layers |
| The server looked up each of 4,000 scattered paths in both trees | The lookup stops where the trees agree. It took 3.6 and 3.1 ms on the server, against 4.2 and 4.7 ms before |

| A move in a checkout of 60,000 files, ms | Before | The first four changes | The first six |
|---|---|---|---|
| Overlay, the disk synced before each move | 87; 86 | 47; 54 | 51 (run with the second figure of each pair) |
| Plain, likewise | 66 | 42 | lost in the noise of the disk |
| Overlay, while others write, so mostly file by file | 89 | 65 | not measured |
| `volatile` | 51 | 34 | not measured |

## How to sync

| 90 files in 300 folders, ms (a Python script) | The files | The folders |
|---|---|---|
| `fsync` each, on 8 threads | 11.2 | 23.4 |
| On 32 threads | 13.4 | 26.6 |
| `sync_file_range` first, then `fsync` | 10.5 | 23.4 |
| **`syncfs`** | 2.3 | 3.1 |

`syncfs` also waits for what other programs have written, which after a build is gigabytes. So `pull` uses it only if
`/proc/meminfo` shows at most 256 KiB of unwritten data for each file to move. That is about what the disk writes in the
time that `syncfs` saves. `pull` never uses it if one of the files is on another mount or on FUSE.

Moves of over 512 files had always used `syncfs`, but only after the renames. A power cut between a rename and the sync
could leave a torn file in place. The resumed pull would treat that file as an edit, and merge it. We saw that by
reading the code, and did not reproduce it. With either way of syncing, files are now synced before they are renamed.

**Not built: leaving the files unsynced**, with a record from which to write them again. After a power cut, a missing or
old file could then be either damage or a change that the user had synced. So `pull` would leave the user with
questions, as a fresh checkout does. The `volatile` row also shows that this change alone would not reach 30 ms.

## What is left

The table divides a move of 47 ms into its phases, in ms. It was measured before the fifth and sixth changes were in
their final form:

| The process's start and end | Confirming the head | Manifest | Base | Fetch | Hashing the old files | Making the new, copying folders up | Renames | Syncs, and two saves of the state |
|---|---|---|---|---|---|---|---|---|
| 6.7 | 2.3 | 4.2 | 0.8 | 6.7 | 2.8 | 9.9 | 2.5 | 9.7 |

None of these phases depends on the checkout's size. Any move costs about 15 ms. Each changed file adds a third of a
millisecond, most of that in the kernel. So **the target is missed at 60,000 files**. A node cache could follow the feed
for its checkouts, and prepare their next files in advance. A pull would then need only the check, the renames and one
sync. But the node cache would also spend CPU on every checkout that is never moved, and most checkouts in CI never are.

We guessed wrongly that it would help to copy folders to the upper layer while *creating* the new files. Both kinds of
work need the two cores (45.8 against 47.0 ms).

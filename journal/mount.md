# The mount: local work beneath it, and as few trips to the daemon as possible

All times are from a 32-core VM with a load of 35 to 100 from other work, so only ratios mean much.
`benchmarks/working_copy.py` makes them; `reports/working-copy.md` has the last run.

## Where local work lives

In the folder that the mount covers, as plain files, with a journal of deleted paths. EdenFS keeps an
overlay by inode number in its own state folder. Ours needs no stable inode numbers, is out of the
cache's reach, and can be read with no Trunkline at all. The price: renaming a folder copies all of it.

## A second read at twice the plain disk's cost, or less

One trip to the daemon costs more than reading a cached file, so a second read must make none. Answering
`open` with `ENOSYS` makes the kernel stop sending it. That rules out FUSE passthrough, which is set up
in the answer to `open`.

| `grep -r` over 4,000 files, ms | Plain | Second read | Third read |
|---|---|---|---|
| No `open`, attributes cached for ever | 61 | 298 | 63 |
| And the daemon calls `stat` on each file after serving it | 69 | 133 | 87 |
| And on each folder, 5 ms later | 61 | 70 | 71 |

The first row's third read shows the cause: every read that reaches the daemon makes the kernel distrust
the atime, also under `noatime`, so the next `fstat` makes a trip. No notification renews attributes, so
a thread of the daemon makes that trip in the background. **The work is moved, not saved**, and is
wasted on a file that is read only once. That thread gives up all its descriptors first; otherwise a
killed daemon would wait for itself for ever.

Pushing contents into the page cache ahead of the reader (`notify_store`) would save the work too. Not
tried: a store that races with the user's write would put old bytes over new ones.

## Build folders

| ms | Plain | Mount | Mount, polling for 100 µs after each answer |
|---|---|---|---|
| Make 4,000 files | 103 to 123 | 1,861 | 1,002 |
| Write 500 MB | 154 to 159 | 647 | 627 |
| Remove them | 139 to 207 | 1,311 | 640 |

Polling halves the cost, and burns a core for it while still ten times too slow. It was taken out.

Only leaving FUSE gives the disk's speed, so `bypass` binds the real folder over its place. Doing that
by itself for every ignored folder was rejected: a mount point cannot be removed, so `cargo clean` and
`rm -r build` would fail, which is worse than being slow. **Without `bypass`, or without root, the goal
of disk speed in ignored folders is missed.** A real build hides most of it: 51 and 59 s in a mount,
against 48 and 45 s in a plain folder.

## Moving the base

A changed file gets a new inode, and only the changed names are invalidated. Invalidating every folder
above them would be simpler, but the kernel then detaches the folder in which a shell is standing (not tried).
After a land, local files that equal the new base are dropped from the upper layer and keep their inode
and mtime, so status does not slow down over a day and `make` rebuilds nothing.

Which files changed was at first asked as two manifests, one each way. With 200,000 files a pull over
1,000 lands took 120 ms, and that looked done. With 3 million it took 821 ms: scattered changes share
few tree nodes, and the regional cache had many of them only upstream (one manifest over 6,000 lands
took 1,307 ms cold and 190 ms warm). The changesets already say what changed, so the daemon now reads
them from the feed, and old versions are looked up only where they meet local work: 57 ms. A pull over
more than 50,000 lands, or over one of more than 4,096 files, still compares trees.

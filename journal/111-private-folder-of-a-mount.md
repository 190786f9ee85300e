# 111. A mount keeps local work in a private folder

**What holds today.** A mount's files and state lie in `.trunkline/upper`, beneath the mount. The covered folder is read-only. One server holds a lock on it, and the kernel caches everything without a time limit.

## The problem

The upper layer was the covered folder itself, so a shell that had been left there could write to it. Several rounds of guards chased those writes, and the last set the kernel's cache time to zero. Every use of a path then cost a request, and memory maps still gave old bytes.
A second container could also mount the folder, and move the base under the first ([the bug](bugs/wc-mount-has-a-second-writer.md)).

## Options

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Keep chasing the writes | A memory map cannot be revalidated, and any request for each file costs many times a plain read |
| `.trunkline/layers/upper`, as overlays have | Release 0.1.0 takes such a folder for a dormant overlay, and advises `release --force`. The new code would have to tell the two apart everywhere |
| Move only the files, and leave the state where it was | 0.1.0 would mount the folder, find no local work, and release it. Every path in the upper layer would also need two roots |
| **Move the files and the state to `.trunkline/upper`, and leave a signpost** | Chosen. The upper layer's code is unchanged. The signpost is a state file of the last possible version, so 0.1.0 asks for an upgrade |
| Make the private folder unreadable while it is mounted | A crash would leave it so, and a backup would skip the user's work. So a program that names `.trunkline/upper` can still write there, as it can beneath an overlay |
| Take root's stray files into the working copy | That is the old guess: the writer has not seen the file that it would replace. Commands name the files instead, and `release` refuses |

The lock is an `flock` on a file of its own. The working copy's lock would not do, because a command that waits for it could say only that the folder is busy.

## What it gains

`tools/bench/scripts/mount_speed.py --files 10000` ran each release build three times, alternately, on two cores of a machine with a load of about 100. The times are in ms, and include [entry 113](113-mapped-writes-in-a-mount.md).
Only the rows of commands depend on that entry.

| In a mount | 0.1.0 | Now |
|---|---|---|
| First read of all files | 3,280, 3,744, 2,979 | 2,395, 1,435, 1,510 |
| Second read | 1,798, 1,974, 1,654 | 94, 111, 88 |
| Later reads | 1,825, 1,684, 1,562 | 105, 96, 88 |
| The same, over a plain checkout's time | 10.6, 20.3, 16.2 | 1.09, 1.17, 0.92 |
| `make -j4` | 4,026, 4,291, 2,790 | 2,758, 2,803, 2,430 |
| `make` with nothing to do | 26, 34, 30 | 9, 7, 8 |
| `status` with ten edits | 2,566, 2,422, 2,426 | 14, 10, 12 |
| `diff` | 2,699, 2,603, 2,406 | 15, 10, 13 |
| `commit` | 2,658, 2,384, 2,269 | 32, 40, 67 |
| `pull` | 2,431, 2,644, 2,724 | 55, 48, 70 |

Three earlier runs with 4,000 files gave ratios of 1.38, 1.67 and 1.35 for later reads. Those reads took only 30 to 50 ms, on the same busy machine.

The thread that renews a file's attributes after its first read came back with the caching, as it was before. Its gain was not measured again by itself.

## The migration

A new mount starts in the old layout and is migrated at once, so there is one path, and every test runs it. `crates/client/mount/src/migration.rs` lists the steps. Two details were not obvious:

- **Renaming a folder would take a shell along** into the upper layer. Folders are made anew, and only files are renamed. A program that has a file open since before the migration can still write to it, so the changelog says to close editors.
- **A server of 0.1.0 holds no lock.** It does keep its whiteout journal open for writing, and the kernel refuses a lease on such a file, in any namespace. On a file system without leases the migration goes ahead. The old server then shows the signpost, so it can land nothing.

The first version of the kill test expected every folder to keep its mode. A kill while a read-only folder is being emptied leaves it writable for its owner. The test was loosened for a while. Now the marker records each folder's mode and time first, and the test is as strict as at first.

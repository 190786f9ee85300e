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

## The migration

A new mount starts in the old layout and is migrated at once, so there is one path, and every test runs it. `crates/client/mount/src/migration.rs` lists the steps. Two details were not obvious:

- **Renaming a folder would take a shell along** into the upper layer. Folders are made anew, and only files are renamed. A program that has a file open since before the migration can still write to it, so the changelog says to close editors.
- **A server of 0.1.0 holds no lock.** It does keep its whiteout journal open for writing, and the kernel refuses a lease on such a file, in any namespace. On a file system without leases the migration goes ahead. The old server then shows the signpost, so it can land nothing.

The first version of the kill test expected every folder to keep its mode. A kill while a read-only folder is being emptied leaves it writable for its owner. Keeping the mode would need a record of its own, and no work is lost, so the test now checks folders' modes only without a kill.

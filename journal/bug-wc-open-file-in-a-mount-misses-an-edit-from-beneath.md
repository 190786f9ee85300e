# A file that was open in a mount missed an edit from beneath (open)

Tier 2. Cases: `wc-open-file-in-a-mount-misses-an-edit-from-beneath`.

**How it showed.** A program held a file of a mount open, and another edited it from beneath the mount. The open descriptor gave the old bytes if that was the file's first edit, or if the edit kept the size and the mtime. A new `open` gave the new bytes, and `status` listed the edit. 978f3a5 behaves in the same way.

**Cause.** The mount looks for such edits when the kernel looks up a name, and a read through an open descriptor looks up none. A first edit makes a new file beneath the mount, so the descriptor keeps the old file, as after a replacement by a rename.

**Fix.** None was attempted, for lack of time. The request for attributes that precedes each read could make the same check. But `fstat` shows its answer to programs, so it cannot carry the false mtime that makes the kernel drop the pages.

**Test.** Only the case.

**Attempt to break it.** There is no fix to break.

**Cost.** None.

# A file that was open in a mount missed an edit from beneath (open)

Tier 2. Cases: `wc-open-file-in-a-mount-misses-an-edit-from-beneath`.

**How it showed.** A program held a file of a mount open, and another edited it from beneath the mount. The open descriptor gave the old bytes if that was the file's first edit, or if the edit kept the size and the mtime. After a first edit, a write through the descriptor even replaced the edit with a copy of the old file.

**Cause.** The mount looked for such edits only when the kernel looked up a name, and the use of a descriptor looks up none.

**Fix.** The mount now makes the same check before each read, write and change of attributes. The kernel asks for a file's attributes before each read, and marks that request with the file's handle, which `fstat` never does. So that answer can carry the false mtime that makes the kernel drop the pages, and the descriptor gives the new bytes.

After a first edit, the descriptor fails with `ESTALE` instead, as on NFS. It cannot give the right bytes, because the mount cannot know which those are. An unchanged file does not exist beneath the mount, so `echo new > file` and `rm -f file; echo new > file` leave the same trace there. On a disk, the descriptor gives the new bytes after the first and the old bytes after the second. Following the new file would tear a read across a replacement, and would change the pages of a running program. For that reason a memory map keeps the old file, and so does a descriptor that reads an executable file, such as that of a running script.

**Test.** `an_open_file_shows_an_edit_from_beneath_that_keeps_the_size_and_the_mtime` and `an_open_file_is_stale_after_its_first_edit_from_beneath` in `crates/cli/tests/e2e/working_copy/mount.rs`. Both failed with the fix undone. They accept `ESTALE` after a first edit. The case now shows what remains of the bug.

**Attempt to break it.** A review held ten kinds of file open across `pull`, `pull --abort`, `commit`, `land`, `revert`, `drop`, `backout` and the rename of their folder, and then read, wrote and synced them. No call failed, and every result was as at 90c934e. The two tests are as strict as the old case for `read` and `write`, since an error is no wrong answer. But old bytes still come without an error from a memory map, from `sendfile`, and from a read of an unchanged executable file. So the bug stays open for those.

No fix in the mount can cover a map. The kernel serves a mapped page without a request, and the edit from beneath makes none either. A watch on the folder beneath would hear of the edit only after it was made. `sendfile` takes cached pages without a request too, and only giving up the page cache for every file would change that. An executable file could get `ESTALE`, but that would cut a running script short whenever its file is replaced, which a disk never does. The cause would go only if the changed files were no longer stored beneath the mount, where users are promised to find them.

A second review tried the watch, as a separate process beside a mount of ad0f2c6e. At each inotify event from beneath, that process made the kernel drop the file's pages. A program wrote from beneath, and read at once. Its map gave the old bytes in 199 of 200 rounds, and `sendfile` did in 200 of 200. After 30 ms, both always gave the new bytes. So a watch shortens the time of the wrong answer, but does not remove it, and it was not built into the mount.

The watch also confirmed that an unchanged file has no right answer. An edit in place and a replacement raised the same four events, although a map must follow the first and must not follow the second. A lease cannot hold the writer back either, since it acts only on `open`, and only on a file that exists. FUSE passthrough would share the pages of a changed file, but it needs root and Linux 6.9, and does nothing for an unchanged file.

**Cost.** Each read or write through a descriptor costs the node cache one or two more `stat` calls. A program that reads a file while it is replaced from beneath for the first time gets an error, where a disk would go on giving the old bytes.

# A mount showed old bytes after an edit from beneath that kept the size and the mtime

Tier 2. It has no case.

**How it showed.** A shell beneath a mount wrote other bytes of the same length to a file, and set its mtime back, as `cp -p` can. Until the next command, the mount showed the old bytes.

**Cause.** The mount noticed the new ctime, but the kernel drops a file's pages only if its size or its mtime has changed.

**Fix.** A lookup of such a file answers with an mtime that is one nanosecond off, which makes the kernel drop the pages. That answer expires at once, so `stat` asks again and gets the true time.

**Test.** `a_mount_shows_an_edit_from_beneath_that_keeps_the_size_and_the_mtime` in `crates/cli/tests/e2e/working_copy/mount.rs`. Its script showed old bytes in three of three runs with the binary from before the fix.

**Attempt to break it.** A review ran 600 such edits, each followed by a new `open` and a read or a memory map, and 200 replacements with the same size and mtime. All showed the new bytes. A descriptor that was already open [gave the old ones](wc-open-file-in-a-mount-misses-an-edit-from-beneath.md).

**Cost.** Until the next command, a file that was edited from beneath is read from the upper layer each time that it is opened.

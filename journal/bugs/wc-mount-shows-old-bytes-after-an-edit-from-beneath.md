# A mount showed a file's old bytes after an edit from beneath it

Tier 2. Cases: `wc-mount-shows-old-bytes-after-an-edit-from-beneath`.

**How it showed.** A shell that had stayed beneath a mount edited a file. Until the next command, the mount showed the old bytes, and an editor that saved them undid the edit.

**Cause.** The kernel cached every name for ever, and the mount looked for changes from beneath only at the start of a command. A watch on the upper layer would still have told the kernel too late.

**Fix.** When a mount starts, it searches `/proc` for a process whose current folder or open file lies beneath it. No other process can get there later, except as a child of one. While there is such a process, the kernel caches no names or attributes, and drops a file's pages when its size or mtime changes. Each lookup then compares the name with the upper layer. Each command searches again, and ends this mode once no process is left.

**Test.** `a_mount_shows_edits_from_beneath_before_any_command_has_run` in `crates/cli/tests/e2e/working_copy/mount.rs`. It failed with the binary of 978f3a5.

**Attempt to break it.** The independent check found that the search [could take minutes](wc-mount-waits-for-a-search-of-all-open-files.md), which is fixed. A second attempt ran random histories of commits, renames, pulls and aborts in mounts that had a process beneath them, and all gave the right files. An edit that kept both the size and the mtime still showed old bytes, [which is fixed too](wc-mount-misses-an-edit-that-keeps-the-size-and-the-mtime.md). So did an edit through a bind mount, or through a descriptor that `/proc` did not show. That [is fixed](wc-mount-misses-an-edit-by-an-unseen-way.md) by making these checks in all mounts, without a search.

**Cost.** Starting a mount reads one link for each open file of the user's processes. While a process is beneath the mount, each use of a path asks the node cache. Such a mount reads a written file from its upper layer once more, until it is mounted again.

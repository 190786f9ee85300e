# A mount missed an edit that came through a bind mount

Tier 2. Cases: `wc-mount-misses-an-edit-by-an-unseen-way`.

**How it showed.** A program edited a file beneath a mount, through a bind mount of the folder above or through a descriptor that it received later. Until the next command, the mount showed the old bytes.

**Cause.** A mount [checked its files at each use](wc-mount-shows-old-bytes-after-an-edit-from-beneath.md) only if a search of `/proc` had found a program beneath it. No search can find a way that is made later.

**Fix.** Every mount checks its files at each use, and the search is gone. So are the two devices that served only the kernel's cache of names and attributes. The kernel no longer caches the targets of symlinks either, since a symlink that was replaced from beneath could keep its old target. A watch on the folder beneath would be cheaper, but it is not exact: its event arrives after the write has returned, and a reader may come in between.

**Test.** `a_mount_shows_an_edit_that_comes_through_a_bind_mount` in `crates/cli/tests/e2e/working_copy/mount.rs`. Also `a_mount_shows_a_symlink_that_has_been_replaced_from_beneath`. Their scripts showed the old bytes and the old target with binaries from before the fix. Two tests of what the node cache does inside its own mounts had exempted a thread that no longer runs there, and now exempt none.

**Attempt to break it.** A review ran edits, creations, deletions, renames and mode changes from beneath, and read the files and listings at once. It also ran mapped writes, concurrent appends and pulls beside readers. Nothing was lost, and each use of a path was current. A descriptor that was already open [could still give old bytes](wc-open-file-in-a-mount-misses-an-edit-from-beneath.md). The review read the changed tests. Two are stricter, and the one that was replaced needed the search of `/proc`.

**Cost.** Each use of a path asks the node cache about every name in it. Reading 1,000 cached files at a depth of four names took 157 ms instead of 9 ms, and `stat` of them took 128 ms instead of 5 ms. Creating and deleting them took 564 ms instead of 296 ms, and `status` afterwards took 126 ms instead of 24 ms. These are medians of seven passes with release builds, at a load average of 137 on 32 cores. A mount's cached files can no longer be opened while its node cache is stopped or dead. They can still be read while the cluster is unreachable.

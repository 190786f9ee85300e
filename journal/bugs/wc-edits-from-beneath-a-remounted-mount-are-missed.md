# Edits from a shell beneath a mount were missed

Tier 1. Cases: `wc-edits-from-beneath-a-remounted-mount-are-missed`.

**How it showed.** A shell's first command mounted its folder again, and the shell then edited a file beneath the mount. `land` sent the older bytes,
and `release` deleted the edit.

**Cause.** The command followed the current folder's path into the mount. The kernel caches a mount's files for ever, and nothing told it of the edit.

**Fix.** A command exits with code 75 if its current folder is not the one that the path leads to. Also, at the start of every command the mount
compares the inodes that the kernel knows with its upper layer, and invalidates those that it did not change itself. So the edit is seen even if no
command ever runs beneath the mount.

**Test.** `edits_from_beneath_a_mount_are_seen_and_commands_from_there_are_refused` in `crates/cli/tests/e2e/working_copy/mount.rs`. It failed without
the fix.

**Attempt to break it.** An independent review lost [three further kinds of edit](wc-release-misses-an-edit-from-beneath-a-mount.md), which is
fixed. Until a command ran, the mount could still show a file's old bytes, which [is fixed too](wc-mount-shows-old-bytes-after-an-edit-from-beneath.md).

**Cost.** Each command in a mount makes one `stat` for each name that the kernel knows in a changed folder, including build output. Each write to a
mount makes two more.

# Three kinds of edit from beneath a mount were still lost

Tier 2. Cases: none.

**How it showed.** An independent review edited a file from beneath a mount just after `release` had started, and made another edit that kept the size
and the mtime. `release` deleted both, and exited 0. An append through the mount also overwrote a line that had been appended from beneath.

**Cause.** The mount looked for such edits only at the start of a command, before the command had its lock. It did not compare ctimes. It also wrote
an append at the size that the kernel had cached.

**Fix.** The mount looks again whenever a command scans for changes. It compares ctimes too, and so keeps track of the renames and links that it makes
itself. An append to a file that was changed from beneath goes to the file's true end. Until a command runs, a read through the mount can still give
the old bytes, which [is fixed too](wc-mount-shows-old-bytes-after-an-edit-from-beneath.md).

**Test.** `a_release_sees_an_edit_from_beneath_its_mount_that_comes_just_before_its_check` in `crates/cli/tests/e2e/working_copy/releasing.rs`. Also
`an_edit_from_beneath_a_mount_that_keeps_the_size_and_the_time_is_seen` and `an_append_through_a_mount_follows_one_from_beneath` in
`crates/cli/tests/e2e/working_copy/mount.rs`. The first two failed without the fix,
and so did the steps of the third as a script.

**Attempt to break it.** An independent review appended in turns from beneath and through a mount, and renamed a file through the mount after an edit
from beneath. Every line and edit was there after `status`, and `release` refused.

**Cost.** Each scan for changes in a mount makes one more `stat` for each name that the kernel knows in a changed folder. A rename, link or deletion
makes up to four more.

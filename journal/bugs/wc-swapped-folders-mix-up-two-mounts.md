# The node cache took one mount for another after their folders were swapped

Tier 2. Cases: `wc-swapped-folders-mix-up-two-mounts`.

**How it showed.** One mount's parent took the name of another's. `status` missed an edit, and `release` ended up deleting it.

**Cause.** The node cache found a mount by the path at which it had started it.

**Fix.** Each mount records its device number. A call is refused if the mount table shows another device at the mount's path. The error advises
`daemon stop`, after which both mounts come back.

**Test.** `a_mount_is_not_taken_for_the_one_whose_path_it_has_come_to` in `crates/cli/tests/e2e/working_copy/mount.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found no way to mix up two mounts. A renamed folder above a
mount still needed `daemon stop`, which [is fixed too](wc-renamed-folder-above-a-mount-stops-its-commands.md).

**Cost.** Each call about a mount reads the mount table.

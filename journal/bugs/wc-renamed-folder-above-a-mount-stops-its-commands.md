# Commands in a mount failed after a folder above it was renamed

Tier 3. Cases: `wc-renamed-folder-above-a-mount-stops-its-commands`.

**How it showed.** Every command in the mount failed until `trunkline daemon stop`, which left the mount behind, dead.

**Cause.** The node cache knew a mount only by the path at which it had started it.

**Fix.** Before it looks for a mount, the node cache finds each of its mounts in the mount table by its device number, and takes the path from there. It never unmounts a path at which another mount has taken the place of its own.

**Test.** `a_mount_goes_on_working_after_a_folder_above_it_is_renamed` in `crates/cli/tests/e2e/working_copy/mount.rs`. It failed with the binary of 978f3a5. `a_mount_is_not_taken_for_the_one_whose_path_it_has_come_to` expected a refusal, and now expects `status` to list the edit, and `release` to refuse because of that edit.

**Attempt to break it.** Read the change for swapped paths, bind mounts and stopped mounts, and ran its tests. Nothing was found. The changed test is stricter than before, because it needs the right mount's answer where a refusal was enough.

**Cost.** Each call about a mount reads the mount table once more.

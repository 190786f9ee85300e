# Without `RENAME_EXCHANGE`, a pull lost a write to a file that it was replacing

Tier 2. Cases: `wc-pull-loses-a-save-where-files-cannot-be-swapped`.

**How it showed.** With the flags of `renameat2` refused, as on NFS, a pull lost lines that were appended to a file, and a file that an editor saved by a rename. The same happened in a folder on another mount.

**Cause.** The pull fell back to a plain rename, which drops whatever file is there. A first fix kept a hard link to the old file, which missed a save between the link and the rename.

**Fix.** The pull renames the old file away, and then makes the new one by a hard link, which fails if a program has taken the name. The old file is examined afterwards, as after a swap. The next command finishes or undoes such steps if they were cut short. In a folder on another mount, the pull swaps the file with a copy in that folder, and then moves the old file to the state folder.

**Test.** `a_save_at_any_moment_of_a_pull_is_kept_where_files_cannot_be_swapped` and `a_save_at_any_moment_of_a_pull_is_kept_in_a_folder_on_another_mount` in `crates/cli/tests/e2e/working_copy/plans.rs`. They failed with the binary of 978f3a5. `a_pull_that_is_killed_within_a_swap_of_several_steps_is_finished` covers the new steps.

**Attempt to break it.** Read each step for a kill or a save just after it, and ran the tests above. No save is lost. If a kill falls between the link and the last rename, and the user then removes the trunk's change from the file by a rename, the next command merges that change in again. A file system with neither hard links nor `RENAME_NOREPLACE` could still lose a save, [which is fixed too](pull-loses-a-save-without-hard-links.md).

**Cost.** Without `RENAME_EXCHANGE`, a reader can find a file missing for a moment, or until the next command if the pull is killed. A file on another mount is copied once more.

# Without `RENAME_EXCHANGE`, a pull lost a write to a file that it was replacing (open)

Tier 2. Cases: `wc-pull-loses-a-save-where-files-cannot-be-swapped`.

**How it showed.** With the flags of `renameat2` refused, as on NFS, a pull lost lines that were appended to a replaced file and to a new one.

**Cause.** The pull fell back to a plain rename, which drops whatever file is there.

**Fix.** The pull keeps a hard link to the old file, and makes a new file by a hard link. That ends the loss of writes in place. A save by rename between the link and the replacement is still lost, and so is a write where no hard link can be made, as in a folder on another mount. Moving the old file away first would leave a moment in which readers find no file, so that was not done.

**Test.** `a_write_at_any_moment_of_a_pull_is_kept_where_files_cannot_be_swapped` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed without the fix. The case shows what is left.

**Attempt to break it.** An independent review read the fix, and found no further loss.

**Cost.** On such file systems, each replaced file takes three more calls.

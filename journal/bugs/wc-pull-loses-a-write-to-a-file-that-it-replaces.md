# A pull lost a write to a file that it was replacing

Tier 2. Cases: `wc-pull-loses-a-write-to-a-file-that-it-replaces`.

**How it showed.** `pull` exited 0, and lines that a program had appended to a few of 300 files were gone.

**Cause.** A step checked a file and then renamed the new version over it. A write in between went to the replaced file. Deletions and new files had the same gap.

**Fix.** A step swaps the file with its slot by `RENAME_EXCHANGE`, which mounts now support for files. A deletion moves the file into its slot, and a new file uses `RENAME_NOREPLACE`. When all steps are durable, the replaced files are read again. One that has changed goes to `.trunkline/displaced/BASE/overwritten`, and its path becomes a conflict. A program that keeps the old file open and first writes after that still writes to a file without a name, as after any rename. Part of the old gap remains on a file system without these flags, and all of it in a folder that is another mount.

**Test.** `a_write_at_any_moment_of_a_pull_is_kept_in_a_checkout` and `a_write_at_any_moment_of_a_pull_is_kept_in_a_mount` in `crates/cli/tests/e2e/working_copy/plans.rs`. They failed without the fix.

**Attempt to break it.** An independent review refused the flags of `renameat2`, and lost writes (`pull-loses-a-write-where-files-cannot-be-swapped`). It judged that no promise covers a write through a descriptor after the pull has ended, since that file is no longer in the folder.

**Cost.** A plan reads each replaced or deleted file twice. An overlay also copies each such file of its lower layer to the upper one, until the plan ends. The time was not measured.

**It showed again in 0.2.0,** on a machine with a load of over 100. The writer had opened the file before the swap, and wrote after the second read, while the pull synced its last save. Each replaced file is now read a third time, right before it is removed. The time of that read was not measured. The test is `a_write_to_a_replaced_file_during_the_last_save_of_a_pull_is_kept`.

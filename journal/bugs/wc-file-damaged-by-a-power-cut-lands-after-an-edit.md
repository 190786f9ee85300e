# A file that a power cut had damaged landed if the user edited it before the first command

Tier 1. Cases: `wc-file-damaged-by-a-power-cut-lands-after-an-edit`.

**How it showed.** An imitated cut left zeros in a file, and the user appended a line. `land -m` exited 0 and landed the zeros.

**Cause.** The recovery took every file that had grown, or had a later modification time, for intact.

**Fix.** An edited file counts as intact if it still begins with the whole tracked version. Otherwise it becomes a conflict if it has changed since the boot, or has a sector of zeros. A file that was cut short and then edited cannot be told from any other edit, so the user is asked.

**Test.** `a_damaged_file_that_is_edited_before_the_first_command_becomes_a_conflict` in `crates/cli/tests/e2e/working_copy/power.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** If a plain checkout was never synced before a reboot, the files that are edited before its first command need a `resolve`.

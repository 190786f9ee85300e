# A power cut during a checkout's first pull let damaged files land

Tier 1. Cases: `wc-power-cut-during-a-pull-lets-damaged-files-land`.

**How it showed.** After an imitated cut during a pull, `status` showed two truncated files as ordinary edits, and `land -m` landed them.

**Cause.** The next command finished the plan before it looked for damage, and merged a torn file as an edit. That merge also removed the marker of the earlier boot, so no other file was examined.

**Fix.** A checkout is synced, and its marker removed, before any plan with steps is saved. Only the recovery removes the marker of another boot.

**Test.** `a_pull_records_no_plan_while_the_files_are_unsynced` in `crates/cli/tests/e2e/working_copy/power.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** The first command that changes a file in a plain checkout waits for one `syncfs`.

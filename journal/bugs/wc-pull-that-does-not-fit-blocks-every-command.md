# A plan that could not be carried out was saved, and blocked every command

Tier 3. Cases: `wc-pull-that-does-not-fit-blocks-every-command`, `wc-backout-onto-a-bypassed-folder-blocks-every-command`.

**How it showed.** A pull that did not fit filled the disk, and every command then failed with "No space left on device". A backout that had to replace a bypassed folder blocked even `bypass --undo`. A read-only folder had the same effect.

**Cause.** The plan was saved before anything was known about it, and every command must finish a saved plan first.

**Fix.** The new files are written under `.trunkline` before the plan is saved, and removed if that fails. A plan is also refused beforehand if it meets a mount point, or a folder that cannot be written. If an obstacle appears later, the error says how to remove it, and `bypass --undo` works even then.

**Test.** `a_pull_that_does_not_fit_changes_nothing` and `a_plan_that_meets_a_mount_point_is_refused_before_it_begins` and `a_plan_that_meets_a_read_only_folder_is_refused_before_it_begins` in `crates/cli/tests/e2e/working_copy/plans.rs`. They failed without the fix.

**Attempt to break it.** An independent review made a folder read-only after a killed pull. Every command failed until the folder could be written again, and nothing was lost. [That is fixed too](wc-obstacle-after-a-killed-pull-blocks-every-command.md).

**Cost.** A plan needs room for all its new files before it deletes any file.

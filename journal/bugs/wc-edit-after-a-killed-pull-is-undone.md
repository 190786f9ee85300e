# The command after a killed pull undid the user's edit of a pulled file

Tier 2. Cases: `wc-edit-after-a-killed-pull-is-undone`.

**How it showed.** `pull` was killed after it had replaced a file, and the user removed the trunk's new line. `status` put the line back without a conflict.

**Cause.** A plan kept no record of the steps that it had made, so it merged every edit from the step's old version.

**Fix.** Each step has a slot in `.trunkline/staged`, which holds its new file before the plan is saved. One atomic rename makes the step and changes the slot, so the next command knows which steps were made, and leaves those files alone. Where no slot can tell, a merge that changes the user's file is reported as a conflict. That applies to a file that a mount changes itself, to a plan of an older version, and to slots that were deleted.

**Test.** `an_edit_after_a_killed_pull_is_kept_in_a_checkout` and `an_edit_after_a_killed_pull_is_kept_in_a_mount` and `an_edit_just_after_a_mount_has_moved_is_kept_or_becomes_a_conflict` in `crates/cli/tests/e2e/working_copy/plans.rs`. They failed without the fix.

**Attempt to break it.** An independent review killed pulls of this version and of a0f6f1e, with symlinks and large files, and cut the power during a plan in a mount. It found four bugs, which have their own files: `file-put-back-after-a-killed-pull-is-deleted-again`, `undoing-a-change-after-a-killed-move-of-a-mount-is-lost`, `power-cut-brings-back-what-a-plan-deleted-in-a-mount` and `write-during-a-revert-of-a-large-file-blocks-every-command`.

**Cost.** A saved plan has a new field, so a0f6f1e refuses a working copy until a newer command has finished its plan. A plan with steps makes two more syncs of folders, and in a mount it saves the state once more.

# A draft was said to need nothing although it could not replace a folder

Tier 3. It has no case.

**How it showed.** A parent emptied a folder, and the draft above it put a file in that folder's place. Another land added a file to the folder, and then the parent landed. The draft listed no need, but its submit was refused as `invalid`. A run of some 280 random histories of stacks met this once. That run found no land of an unapproved line.

**Cause.** The path index knows only the last land beneath a folder. That was the parent's land, which is no conflict, and it hid the earlier one.

**Fix.** Such a path is a conflict if the trunk has more files beneath it than the unlanded drafts remove.

**Test.** `a_landed_parent_does_not_hide_a_new_file_in_a_folder_that_the_draft_replaces` in `crates/cli/tests/e2e/review/drafts.rs`. It failed with the binary from before the fix.

**Attempt to break it.** We ran a stack of four whose drafts add and delete files in a folder, replace it by a file, and make it a folder again, beside names that begin like the folder's. It had no false conflict after its parent had landed.

**Cost.** Judging a stack reads one more row for each path that a landed parent has touched.

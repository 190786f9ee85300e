# A rebase brought back a deleted file under a new name, and kept the approval

Tier 1. It has no case.

**How it showed.** An owner approved a draft whose review showed only the rename of a file. The trunk had deleted that file. A rebase turned the rename into an addition, and the file landed again although the review had shown none of its lines. An author could choose an old base for that, and so bring back anything that a folder had ever held. In the reverse case, a draft deleted a file that the trunk had renamed. It landed as an empty change, and the file stayed.

**Cause.** The rebase took a deletion on both sides for the same change, and dropped it from the draft. But each deletion may be half of a rename.

**Fix.** A file that both the draft and the trunk have deleted is a conflict. The server cannot tell a plain deletion from a rename, because a land need not record a rename, and a review also finds renames by similarity. A deletion that an amended parent has made still leaves the draft, because all approvals then lapse.

**Test.** `a_rebase_does_not_keep_a_file_that_one_side_has_deleted_and_the_other_has_renamed` in `crates/cli/tests/e2e/review/evidence.rs`. It failed with the binary from before the fix.

**Attempt to break it.** We ran stacks whose parent had landed with a deletion, with the file that the child deletes, or in an amended version with the child's deletion. All rebased and landed. Drafts that met the new conflict landed after a take, a pull and a save, also at the bottom of a stack. A draft that holds only that deletion is empty after the pull, and can only be abandoned. A save in place of the rebase [hid the renamed file from a comparison of versions](draft-comparison-hides-a-file-that-was-reviewed-as-a-rename.md).

**Cost.** If both sides have simply deleted the file, the author must pull in a working copy and save again, and the draft needs new approvals.

# A rebase brought back a deleted file under a new name, and kept the approval

Tier 1. It has no case.

**How it showed.** An owner approved a draft whose review showed only the rename of a file. The trunk had deleted that file. A rebase turned the rename into an addition, and the file landed again although the review had shown none of its lines. An author could choose an old base for that, and so bring back anything that a folder had ever held. In the reverse case, a draft deleted a file that the trunk had renamed. It landed as an empty change, and the file stayed.

**Cause.** The rebase took a deletion on both sides for the same change, and dropped it from the draft. But each deletion may be half of a rename.

**Fix.** A file that both the draft and the trunk have deleted is a conflict. The server cannot tell a plain deletion from a rename, because a land need not record a rename, and a review also finds renames by similarity. A deletion that an amended parent has made still leaves the draft, because all approvals then lapse.

**Test.** `a_rebase_does_not_keep_a_file_that_one_side_has_deleted_and_the_other_has_renamed` in `crates/cli/tests/e2e/review/evidence.rs`. It failed with the binary from before the fix.

**Attempt to break it.** None yet.

**Cost.** If both sides have simply deleted the file, the author must pull in a working copy and save again, and the draft needs new approvals.

# An uncommitted edit followed a rename that its commit had not followed

Tier 2. It has no case.

**How it showed.** In a random day, a pull moved an uncommitted edit out of its file, and put the whole file in the place of another file of the user's. The trunk had renamed the first file to the name of the second.

**Cause.** A pull does not follow a rename to a name that the local work uses too. It decided that twice, once from the commits' paths alone and once from the edits' paths alone.

**Fix.** An edit of a committed file goes wherever the commits go. Any other edit follows a rename only if neither an edit nor a commit uses the new name.

**Test.** `an_edit_stays_with_its_commit_if_that_does_not_follow_a_rename` in `crates/client/working-copy/tests/working_copy/own_versions.rs`. It failed with the fix taken out.

**Attempt to break it.** A review ran an edit on top of a commit, on top of commits that cancel out, and beside commits that add and delete the new name. The edit followed the rename in the first two, and was set aside behind a conflict in the third. Random days found [a rename that should not be followed](pull-follows-a-rename-beneath-a-committed-file.md).

**Cost.** None.

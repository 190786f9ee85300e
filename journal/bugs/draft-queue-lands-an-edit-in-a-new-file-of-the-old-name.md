# The server merged by path alone

Tier 1. Cases: `draft-queue-lands-an-edit-in-a-new-file-of-the-old-name`, `draft-queue-drops-the-deletion-of-a-moved-file`.

**Found by** a test of the faults that users of other systems have reported, and an independent test of review.

**How it showed.** `draft rebase` and the queue put an edit into a new file that had taken the name of a renamed one. The deletion of a file that had moved landed as an empty change.

**Cause.** The merge compared only the files at each path.

**Fix.** The server follows each file that a land has touched since the draft was written, by the rule that a working copy uses. A file that has left its name conflicts, unless the draft does the same to it. See [the decision](../281-the-identity-of-a-file.md).

**Cost.** One query of the path history for each such file in each merge. While a replica derives that history anew, such a merge fails with a retryable error.

**Test.** `the_server_does_not_merge_with_a_file_that_has_left_its_name` and the two tests after it in `crates/cli/tests/e2e/working_copy/restacking.rs`.

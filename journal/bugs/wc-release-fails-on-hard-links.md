# `release` refused to remove unchanged files that had several names

Tier 3. Cases: none.

**How it showed.** A `release` was killed between two names of one build output, and could then be finished only with `--force`. Another failed
because a second job had linked to a file that both shared, as package managers do.

**Cause.** Adding or removing a name changes a file's ctime, so the file passed for one that was saved meanwhile. A release knew only of the names
that its own process had removed.

**Fix.** A release records those files in `.trunkline/unlinked`. It also removes a name if the file has another name and an old mtime, and no entry
has come into its folder since the check.

**Test.** `a_release_removes_a_file_that_gains_a_name_elsewhere_but_none_that_is_linked_in` and
`a_release_that_was_killed_between_two_names_of_a_file_can_be_finished` in `crates/cli/tests/e2e/working_copy/releasing.rs`. The first failed without
the fix, and so did the steps of the second as a script.

**Attempt to break it.** An independent review found that the fix let `release` [delete a file that was saved with an old
mtime](wc-release-deletes-a-linked-file-saved-with-an-old-time.md), if all its names were in the working copy.

**Cost.** A release without `--force` writes one line for each file that has several names.

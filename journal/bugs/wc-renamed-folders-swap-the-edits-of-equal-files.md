# A rename that was only chance took an edit to another file

Tier 1. Cases: `wc-renamed-folders-swap-the-edits-of-equal-files`, `wc-edit-of-an-empty-file-lands-in-an-unrelated-folder`, `wc-licence-header-sends-an-edit-to-an-unrelated-file`.

**Found by** a test of the faults that users of other systems have reported.

**How it showed.** `land --pull` exited 0, and landed an edit in a file that had nothing to do with the edited one.

**Cause.** `commit` paired equal files in path order, paired any two empty files of one name, and counted the lines of a licence header as shared.

**Fix.** A tie is broken by where the folder went, and then by the name. Otherwise no rename is recorded. Comments do not count, and an empty file needs its folder to have moved. A Git push uses the same rule. See [the decision](../281-the-identity-of-a-file.md).

**Cost.** Some true renames are no longer recorded. Their history starts anew, and an edit of the old file conflicts.

**Test.** `equal_or_alike_files_go_with_their_folders_or_are_no_renames` and `an_empty_file_or_a_header_is_no_rename_by_itself` in `crates/client/working-copy/tests/working_copy/identity.rs`.

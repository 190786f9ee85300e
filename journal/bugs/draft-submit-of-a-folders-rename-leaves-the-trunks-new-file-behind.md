# The submit of a folder's rename leaves the trunk's new file behind

Tier 2. An independent test of working copies found it.

**How it showed.** A file that was added during the review stayed alone in the old folder.

**Cause.** Only `land` and `pull` looked for such files.

**Fix.** In part. A `submit` that names no draft makes the same check. Other submits need a check on the server, which has not been attempted.

**Cost.** Such a submit confirms the head first if it moves a file.

**Test.** `a_submit_of_a_folders_rename_leaves_no_new_file_behind` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

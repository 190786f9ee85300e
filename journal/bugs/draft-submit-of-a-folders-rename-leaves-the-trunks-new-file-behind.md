# The submit of a folder's rename leaves the trunk's new file behind

Tier 2. An independent test of working copies found it.

**How it showed.** A file that was added during the review stayed alone in the old folder.

**Cause.** Only `land` and `pull` looked for such files.

**Fix.** The server makes the check in every submit, in the queue and in a rebase. It also refuses a draft that adds a file to a folder which the trunk has renamed. A draft that needs nothing else shows the conflict as a need. The client and the server share `folders_moved_with`.

**Cost.** If a draft moves a file out of a folder that the trunk has touched, its submit reads the trees of the base and the head. A list reads each ready draft twice.

**Limits.** As with `land`, the check comes just before the proposal, and misses a land in between. The reverse case needs a rename that the trunk's land has recorded.

**Tests.** `a_submit_of_a_folders_rename_leaves_no_new_file_behind` and `the_server_leaves_no_new_file_in_a_renamed_folder` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

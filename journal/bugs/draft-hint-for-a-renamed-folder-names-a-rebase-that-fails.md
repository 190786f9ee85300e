# The hint for a renamed folder named a rebase that fails

**Tier** 4. **Found by** an independent test of the clients.

**How it showed.** A submit that would leave a new file in a renamed folder advised `draft rebase`, which is refused for the same reason.

**Cause.** The refusal named lands, and the command takes that to mean that a merge has yet to be tried.

**Fix.** The refusal names only the folders, as any conflict of a merge does. The hint is then to pull in a working copy and save again.

**Cost.** The refusal no longer says which land has renamed the folder. `draft list` still files the need under `rebase`, and `draft show` explains it.

**Test.** `the_server_leaves_no_new_file_in_a_renamed_folder_that_a_landed_parent_made` checks the hint.

# The land of a folder's rename left the trunk's new file behind

Tier 2. An independent test of the clients found it.

**How it showed.** A user renamed `old` to `new` and landed without a pull. A file that a colleague had added stayed alone in `old`.

**Cause.** [Only a pull looked for such files](wc-own-folder-rename-strands-the-trunks-new-file.md), and no path of the land conflicted.

**Fix.** `land` makes the pull's check first, and reports a conflict. A file that lands between that check and the rename is still judged only by its path, as is one that lands after the rename.

**Cost.** A land that moves a file to another folder confirms the head first, and may ask for one or two manifests.

**Test.** `a_land_of_a_folders_rename_leaves_no_new_file_behind` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

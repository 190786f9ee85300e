# `pull --continue` committed only the deletion of a conflicted file that had been renamed

Tier 1. It has no case.

**How it showed.** A user renamed a conflicted file during a stopped pull. The commit got the deletion and not the new file, so `land` took the file off the trunk. This happened if the user had run `revert` on the file first, or if an uncommitted file of the new name was set aside. Both worked at 90c934e. In a third variant, private notes from before the pull were renamed during the stop, and went into the commit.

**Cause.** [The earlier fix](wc-pull-commits-an-older-file-as-a-resolution.md) forgot the conflicted version after every `revert`, although only one that deletes the file rules out a rename. It also knew older files only by their paths.

**Fix.** After `revert`, the restored version is the one whose new name is looked for. A path whose edit is set aside is empty during the stop, so a file there counts as new. A file counts as older if it has exactly the content of an older file that has left its path.

**Test.** `a_conflicted_file_that_is_reverted_and_then_renamed_stays_in_its_commit`, `a_conflicted_file_may_be_renamed_to_a_path_whose_edit_is_set_aside` and `a_file_from_before_a_pull_stays_uncommitted_although_it_is_renamed` in `crates/client/working-copy/tests/working_copy/resolutions.rs`. Each failed before the fix was written.

**Attempt to break it.** A second reader ran seven variants in a checkout and in a mount. Four held, with `revert`, `resolve`, `commit --amend` and `land` in other orders. [Three failed, and are fixed](wc-pull-knows-older-files-by-their-paths.md).

**Cost.** None. A similar file that the user both renames and edits during the stop cannot be told from the conflicted file under a new name, and counts as that.

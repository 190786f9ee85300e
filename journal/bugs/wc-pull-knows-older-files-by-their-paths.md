# `pull --continue` still confused a renamed conflicted file with an older file

Tier 1. It has no case.

**How it showed.** During a stopped pull, a user renamed the conflicted file over an unrelated uncommitted file. The commit got only the deletion, so `land` would take the file off the trunk. The same happened if the user moved an older copy of the committed version to the conflicted path, and then renamed it. Both worked at 90c934e. In a third variant, private notes from one stop were renamed during the next, and went into the commit.

**Cause.** [The earlier fix](wc-pull-misjudges-a-rename-during-a-stop.md) took any file at an older file's path for that older file. It did the same with the content of an older file, even if a commit had that content too. Of the files from an earlier stop it knew only the paths.

**Fix.** A file at an older file's path counts as new if it is too unlike the older content to be an edit of it. The content of a committed version never marks a file as older. A stop records the files that it leaves uncommitted together with their content ids.

**Test.** `a_conflicted_file_may_be_renamed_over_an_unrelated_file`, `a_conflicted_file_that_is_restored_from_a_copy_and_renamed_is_not_committed_as_deleted` and `a_file_from_an_earlier_stop_stays_uncommitted_although_it_is_renamed` in `crates/client/working-copy/tests/working_copy/resolutions.rs`. Each failed with the fix taken out.

**Attempt to break it.** A second reader ran nine variants with the real program. The conflicted file entered the commit when it was moved to a free name, or over an unrelated, an empty or a binary file. The unrelated file was also tried in a mount. An older file that was rewritten in place stayed uncommitted. The other four variants showed [two bugs, which are fixed](wc-pull-drops-a-conflicted-file-moved-over-an-older-one.md).

**Cost.** If the user deletes the conflicted file and renames an exact copy of its committed version, the copy counts as its new name. The optional field of a stopped pull has a new form, and no release has the old one.

# `pull --continue` still confused a renamed conflicted file with an older file

Tier 1. It has no case.

**How it showed.** During a stopped pull, a user renamed the conflicted file over an unrelated uncommitted file. The commit got only the deletion, so `land` would take the file off the trunk. The same happened if the user moved an older copy of the committed version to the conflicted path, and then renamed it. Both worked at 90c934e. In a third variant, private notes from one stop were renamed during the next, and went into the commit.

**Cause.** [The earlier fix](bug-wc-pull-misjudges-a-rename-during-a-stop.md) took any file at an older file's path for that older file. It did the same with the content of an older file, even if a commit had that content too. Of the files from an earlier stop it knew only the paths.

**Fix.** A file at an older file's path counts as new if it is too unlike the older content to be an edit of it. The content of a committed version never marks a file as older. A stop records the files that it leaves uncommitted together with their content ids.

**Test.** `a_conflicted_file_may_be_renamed_over_an_unrelated_file`, `a_conflicted_file_that_is_restored_from_a_copy_may_be_renamed` and `a_file_from_an_earlier_stop_stays_uncommitted_although_it_is_renamed` in `crates/client/working-copy/tests/working_copy/resolutions.rs`. Each failed with the fix taken out.

**Attempt to break it.** A second reader ran nine variants with the real program. The conflicted file entered the commit when it was moved to a free name, or over an unrelated, an empty or a binary file. The unrelated file was also tried in a mount. An older file that was rewritten in place stayed uncommitted. The other four variants showed two bugs, which are open, and for which no fix has been tried.

If the conflicted file is moved over a similar older file, or over a file from an earlier stop, the commit gets only the deletion (`wc-pull-drops-a-conflicted-file-moved-over-an-older-one`). `status` lists the new name as not committed, and the file stays in the folder. Git also commits only the deletion after `git add -u`, but it refuses to continue until the user has staged something. Here `land` continues by itself, and the reference promises that the commit follows the rename. The case holds at 90c934e, so the earlier fix caused this bug.

If a similar older file is renamed, and is then edited or its old name is reused, it can enter the commit as the conflicted file's new name (`wc-pull-commits-an-older-file-that-was-moved-away`). `made_since_the_stop` recognizes a moved file only if its content is unchanged and its old path is empty. The variant with the edit also fails at 978f3a5. The one with the reused name holds at 90c934e.

**Cost.** If the user deletes the conflicted file and renames an exact copy of its committed version, the copy counts as its new name. A conflicted file that is moved over a file made at an earlier stop still stays uncommitted, because that file's content was not stored. The optional field of a stopped pull has a new form, and no release has the old one.

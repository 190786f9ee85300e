# `pull --continue` put an uncommitted file from before the pull into a commit

Tier 1. It has no case.

**How it showed.** A user had committed an edit of `a`, and kept an uncommitted copy with private notes beside it. The trunk deleted `a`, and the user resolved that conflict by deleting `a` too. `pull --continue` put the copy into the commit without a word, and `land` without `-m` landed it. The same happened to a copy that was made at an earlier stop of the pull, or just before `revert` deleted the conflicted file.

**Cause.** A conflicted file may be renamed to resolve its conflict. Any similar new file counted as its new name.

**Fix.** A path that held an uncommitted file when the pull began does not count. The pull already records those for `pull --abort`. It now also records the new files that each stop leaves uncommitted. A file that `revert` deletes has no new name at all.

**Test.** `a_new_file_from_before_a_pull_is_not_taken_for_the_new_name_of_a_conflicted_file` and `a_copy_made_during_a_pull_is_not_taken_for_the_new_name_of_a_conflicted_file` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs`. Each failed before its part of the fix was written.

**Attempt to break it.** A review ran renames of the conflicted file and of the older file during the stop. It found two ways in which the fix split a real rename, and one in which an older file was still committed. [All three are fixed](wc-pull-misjudges-a-rename-during-a-stop.md).

**Cost.** If the user moves a conflicted file over a similar file of that kind, [the pull refuses to continue](wc-pull-drops-a-conflicted-file-moved-over-an-older-one.md). The state of a stopped pull has one more optional field, which older versions skip.

# `backout` followed the rename of another file that had the same name

Tier 3. It has no case.

**How it showed.** A land changed `list`, and a later land deleted that file. The user committed an unrelated `list`, and then renamed it. The backout of the first land put conflict markers into the unrelated file. If the new name was another path of that land, the backout was refused, with the wrong message that a file of the land had been renamed.

**Cause.** The search through the later lands gave the same answer for a deleted file as for a file that had kept its name. The search then went on through the local commits.

**Fix.** If a land has deleted the file, the backout follows a local rename only if the renamed file is similar to the land's. So it still follows a file that was restored and then renamed.

**Test.** `a_backout_does_not_follow_the_rename_of_another_file_that_had_the_same_name` in `crates/client/working-copy/tests/working_copy/own_versions.rs` failed before the fix was written. `a_backout_follows_the_rename_of_a_file_that_was_deleted_and_restored` passes before and after it.

**Attempt to break it.** We ran eight variants with the real program, each in a plain checkout and a mount. The new file was unrelated, empty, binary or restored. It was committed or landed, and renamed once or twice. The backout followed only the restored file, and otherwise reported a conflict at the old name. An uncommitted file beside it stayed uncommitted.

**Cost.** The backout asks once more for the history of each renamed file that a local commit has written. A file that was deleted, restored, renamed and mostly rewritten counts as another file.

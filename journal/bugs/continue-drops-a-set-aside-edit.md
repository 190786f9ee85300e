# `pull --continue` dropped a set-aside edit that it could not merge with a newer edit

Tier 1. It has no case.

**How it showed.** It was found in the code, while tracing failures of the random day. A stopped pull had set aside an uncommitted version of a binary file, and the user edited that file during the stop. The pull reported a conflict and kept the newer edit. Once that conflict was resolved, the uncommitted version was nowhere.

**Cause.** A step that cannot be merged with an edit leaves the edit in place. That assumed that the step's own version is on the trunk or in a commit.

**Fix.** If neither has that version, the step copies it to `.trunkline/displaced/BASE/overwritten`, which `status` names and `release` refuses to remove.

**Test.** `a_set_aside_edit_is_kept_if_it_cannot_be_merged_with_an_edit_during_the_stop` in `crates/client/working-copy/tests/working_copy/own_versions.rs`. It failed with the fix taken out.

**Attempt to break it.** A review ran six stops in which the set-aside file was edited, deleted, or replaced by a folder, with text, binary files and a symlink, and once aborted. Each version was in the files or in `displaced` afterwards.

**Cost.** One more copy of the file.

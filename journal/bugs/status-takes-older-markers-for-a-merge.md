# `status` took the markers of an earlier conflict for a merge

Tier 3. It has no case.

**How it showed.** A file still held the markers of an earlier conflict when a pull found that the trunk had made it a symlink or a binary file. `status` only advised removing the markers. Doing so resolved the conflict, and the user gave up the trunk's version without having been told of it.

**Cause.** The search for markers in all edited files replaced the kind of the recorded conflict.

**Fix.** Such a conflict has a kind of its own. `status` says that the other version is not in the file, and names both ways to resolve it.

**Test.** `status_does_not_take_older_markers_for_a_merge_with_a_symlink` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs`. It failed with the fix taken out.

**Attempt to break it.** We ran it with the real program against a symlink and a binary file, and `status` gave the new advice for both. `revert` took the trunk's version. `resolve` refused until the markers were gone or `--keep-markers` was given, and the user's version then landed.

**Cost.** None.

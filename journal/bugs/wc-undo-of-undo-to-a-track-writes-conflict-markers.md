# Taking back an undo to a track wrote conflict markers

Tier 2. An independent test of working copies found it. The fixes around [entry 404](../404-a-new-file-that-goes-missing.md) caused it.

**How it showed.** After `track`, an edit, `undo --to` that `track` and `undo`, the file held markers.

**Cause.** The restored work had the file without tracking it, so the next snapshot read as a deletion.

**Fix.** The restored work no longer has the file.

**Cost.** None.

**Test.** `going_back_to_before_a_track_leaves_the_file_ignored_and_as_it_is` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

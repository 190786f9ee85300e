# A release deleted a renamed file after its untracking was undone

Tier 1. An independent test of working copies found it.

**How it showed.** After `track --undo` of the old name and `undo`, `release` deleted the renamed file.

**Cause.** Nothing restored the note of the missing file.

**Fix.** The operation records the notes that it drops, and going back restores them.

**Cost.** An operation has one more optional field.

**Test.** `a_missing_file_blocks_release_until_its_name_is_tracked_or_untracked_for_good` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

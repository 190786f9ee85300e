# A release called a landed file missing

Tier 3. An independent test of working copies found it. The fixes around [entry 404](../404-a-new-file-that-goes-missing.md) caused it.

**How it showed.** A tracked file that was deleted, written again, tracked and landed blocked `release`.

**Cause.** Only `track --undo` dropped the note of a missing file.

**Fix.** Tracking a file of that name drops it too.

**Cost.** An earlier file of that name that was renamed and edited is then no longer protected.

**Test.** `a_missing_file_blocks_release_until_its_name_is_tracked_or_untracked_for_good` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

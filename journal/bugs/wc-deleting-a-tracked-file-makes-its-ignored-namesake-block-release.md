# Deleting a tracked file made its ignored namesake block a release

Tier 3. An independent test of working copies found it.

**How it showed.** After `track demo/.env` and `rm demo/.env`, commands offered to track `app/.env`.

**Cause.** Any ignored file of the same name passed for the missing file.

**Fix.** A namesake counts only if it, or a folder above it, has been stamped since. See [entry 404](../404-a-new-file-that-goes-missing.md).

**Cost.** In a mount, every namesake still counts.

**Test.** `a_deleted_tracked_file_is_not_taken_for_a_namesake_that_has_never_moved` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

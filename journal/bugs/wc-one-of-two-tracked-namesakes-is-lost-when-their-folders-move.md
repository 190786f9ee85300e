# One of two tracked namesakes was lost when their folders moved

Tier 1. An independent test of working copies found it.

**How it showed.** The warning named one file, and `release` deleted the other.

**Cause.** Both missing files were matched by name with the same ignored file.

**Fix.** Each missing file needs a file of its own with its content, or `release` refuses. See [entry 404](../404-a-new-file-that-goes-missing.md).

**Cost.** `track` stores the files at once.

**Test.** `each_tracked_new_file_that_has_moved_is_named` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

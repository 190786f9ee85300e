# A tracked new file was lost when it was renamed

Tier 1. An independent test of working copies found it.

**How it showed.** After `track a.log` and `mv a.log b.log`, `release` deleted the file.

**Cause.** A missing file was sought only under its own name.

**Fix.** `release` refuses while any ignored file could be the missing one. See [entry 404](../404-a-new-file-that-goes-missing.md).

**Cost.** After deleting such a file and running a build, the user must run `track --undo` before `release`.

**Test.** `release_keeps_a_tracked_new_file_wherever_it_has_gone` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

# A secret that a revert had spared landed when its folder moved

Tier 1. An independent test of working copies found it.

**How it showed.** After `mv app service`, `revert --all` and `mv service old`, the file `old/local.env` landed.

**Cause.** The file is hidden by its exact path, and no tracked file shows the second move.

**Fix.** Each scan and each operation [records the identities of ignored entries](../420-identities-of-ignored-files.md). A commit refuses a new file that has left a recorded path.

**Cost.** A scan makes one more `statx` call for each topmost ignored entry and each folder above a new file.

**Test.** `a_secret_that_a_command_has_seen_is_recognized_without_a_renamed_file` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

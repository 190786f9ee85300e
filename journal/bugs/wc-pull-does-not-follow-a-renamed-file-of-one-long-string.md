# A pull did not follow a renamed file of one long string

Tier 3. An independent test of working copies found it.

**How it showed.** Two files with 40 of 41 equal lines were no rename.

**Cause.** The lines of a string counted as comments.

**Fix.** A string that begins within a line counts as code.

**Cost.** None.

**Test.** `an_edit_follows_a_renamed_file_of_one_long_string` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

# `undo` of a pull deleted an equal ignored file

Tier 3. An independent test of the clients found it.

**How it showed.** A pull brought a file that equalled the user's ignored one, and `undo` removed it.

**Cause.** The log knew an ignored file only if it had conflicted.

**Fix.** An operation also records the ignored files that were already as it writes them.

**Cost.** One optional field in the log.

**Test.** `undo_keeps_an_ignored_file_that_the_pull_has_brought_too` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

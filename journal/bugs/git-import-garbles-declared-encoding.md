# An import garbled commits in other encodings without saying so

Tier 2. Cases: `git-import-garbles-declared-encoding`.

**How it showed.** A commit in EUC-JP landed with replacement characters for its author and message, and the import said nothing.

**Cause.** The import reads every commit as UTF-8. Converting a commit would change its Git id, or stop an earlier import from being resumed.

**Fix.** The import names the first such commit before it lands, and counts them all. Git clients still get the original bytes.

**Test.** `an_import_names_the_first_commit_that_is_not_in_utf_8` in `crates/cli/tests/e2e/git.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.

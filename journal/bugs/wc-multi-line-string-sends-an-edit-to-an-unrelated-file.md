# A string of several lines sent an edit to an unrelated file

Tier 1, and new since 0.2.0. An independent test of the clients found it.

**How it showed.** Two Python files that shared 3 of 84 lines were recorded as a rename, and a colleague's edit followed it.

**Cause.** The quotes that ended a string were taken to begin a comment, so only the imports were compared.

**Fix.** A rename needs files that are alike both with and without their comments, so a wrong guess can only prevent one. A change may have mixed files up if either comparison says so. A string that begins within a line is now skipped to its end.

**Cost.** A move that also replaces comments which make up half of a file is no rename, so an edit of that file conflicts. Each comparison is made twice.

**Test.** `no_guess_at_comments_makes_unrelated_files_one` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

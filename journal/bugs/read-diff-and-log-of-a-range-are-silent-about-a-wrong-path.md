# A range with a wrong path or start looked like no change

Tier 2. An independent test of the commands that read found it.

**How it showed.** `diff --from 1 --to 2 'app/*'`, `log 1..2 'app/*'` and `log 99..head` printed nothing and exited with 0, so a script could skip its tests.

**Cause.** Neither command looked up its paths when it had a range, and `log` never read the range's start.

**Fix.** Both refuse a pattern that names nothing. They warn about any other path that is absent, since it may be added later. `log` reads the start.

**Test.** `a_range_refuses_a_pattern_and_names_a_path_that_it_cannot_find` in `crates/cli/tests/e2e/named_paths.rs`. It failed before the fix.

# A search from `:/` matched one glob against two kinds of path

Tier 2. An independent test of the commands that read found it.

**How it showed.** In `app`, `grep -g '*/src/*' needle :/` found every project's files except those of `app`.

**Cause.** Files beneath the current folder were matched from that folder, and all others from the root.

**Fix.** Beneath a path that starts with `:/`, globs start at the root.

**Test.** `a_search_from_the_root_matches_its_globs_from_the_root` in `crates/cli/tests/e2e/named_paths.rs`. It failed before the fix.

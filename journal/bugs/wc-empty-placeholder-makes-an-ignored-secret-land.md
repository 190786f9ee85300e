# An empty placeholder made an ignored secret land

Tier 1. An independent test of the clients found it.

**How it showed.** A colleague landed an empty `.env`. `pull` merged the user's ignored `.env` into it without a word, and the next land took the secret along.

**Cause.** A missing ancestor read as empty, so the empty side seemed unchanged. `merge=union` joined any two new files.

**Fix.** Two different files without an ancestor conflict, unless `merge=union` applies and their name is not ignored.

**Cost.** Two new files with an ignored name under `merge=union` conflict, although Git would join them.

**Test.** `an_ignored_file_conflicts_with_any_placeholder` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

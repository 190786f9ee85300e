# An empty commit landed again after every rebase

Tier 2. Cases: `git-empty-commit-lands-twice`.

**How it showed.** One commit that changes no file landed three times, once after each rebase.

**Cause.** `/trunk.git` accepted empty commits. A rebase keeps such a commit under a new id, which gives it a new change id.

**Fix.** Every repository refuses a pushed commit that changes no file. Imports and existing lands are unaffected.

**Test.** `a_commit_that_changes_nothing_is_refused` in `crates/cli/tests/e2e/git_gateway/pushing.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the fix and the changed test, and found nothing.

**Cost.** An empty commit can no longer be pushed.

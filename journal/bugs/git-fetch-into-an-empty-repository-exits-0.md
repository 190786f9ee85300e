# `git fetch` into an empty repository exited 0 without `main`

Tier 2. Cases: `git-fetch-into-an-empty-repository-exits-0`.

**How it showed.** The trunk's history had an imported merge. `git fetch` into an empty repository printed a warning, exited 0, and made no branch.

**Cause.** Git accepts a shallow boundary that it did not ask for only when it clones. The gateway took every request without a common commit for a clone.

**Fix.** The gateway answers Git in protocol version 0 if the history has such a merge. Git itself then fails the fetch. This is the [second form of the fix](git-fetch-of-head-and-main-passes-for-a-clone.md). The first form refused a request that named the newest commit only once, because a plain clone names it twice.

**Test.** `a_fetch_of_an_imported_merge_into_an_empty_or_unrelated_repository_fails_and_a_clone_works` in `crates/cli/tests/e2e/git_gateway/traps.rs`. It failed against the program of 978f3a5.

**Attempt to break it.** An independent review found that the first form did more harm than the bug. It refused `git clone --single-branch -b main` and `git fetch --update-shallow`, which had given right answers. The review replaced that form, and restored the `--update-shallow` steps of the older test of the boundary.

**Cost.** The second form's entry has the cost.

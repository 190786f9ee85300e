# `git fetch` exited 0 without the lands after an imported merge

Tier 2. Cases: `git-fetch-exits-0-without-the-lands`.

**How it showed.** A mirror lacked the last imported merge. Its `git fetch` printed a warning, exited 0, and left `main` where it was.

**Cause.** The gateway sent a shallow boundary that the client had not asked for. Git ignores the refs behind such a boundary unless it is cloning.

**Fix.** If the client has a common commit and did not ask for a depth, the gateway lets the negotiation run to its end. If the boundary is then still new, the fetch fails with advice. A fetch into an empty or unrelated repository looks like a clone, so it still gets only the note.

**Test.** `a_fetch_that_git_would_ignore_for_want_of_an_imported_merge_fails` in `crates/cli/tests/e2e/git_gateway/traps.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review confirmed that a fetch into an empty repository still exits 0 (`git-fetch-into-an-empty-repository-exits-0`). It asks for its pack exactly as a clone does, so refusing it would refuse every plain clone of such a history.

**Cost.** The gateway cannot see `--update-shallow`, so a repository with older commits must now use `--depth` or fetch the merge from the old repository.

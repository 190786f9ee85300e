# `git fetch` into an empty repository exited 0 without `main`

Tier 2. Cases: `git-fetch-into-an-empty-repository-exits-0`.

**How it showed.** The trunk's history had an imported merge. `git fetch` into an empty repository printed a warning, exited 0, and made no branch.

**Cause.** Git accepts a shallow boundary that it did not ask for only when it clones. The gateway took every request without a common commit for a clone.

**Fix.** In protocol version 2, which is Git's default, a plain `git clone` names the newest commit twice, once for `HEAD` and once for the branch. The gateway now refuses a request from Git itself that names it only once and would end at a new boundary. The refusal advises `--depth`. Libraries name the commit once even when they clone, so they are served as before. In version 0, Git itself fails such a fetch. [One form of fetch](bug-git-fetch-of-head-and-main-passes-for-a-clone.md) still looks like a clone.

**Test.** `a_fetch_of_an_imported_merge_into_an_empty_or_unrelated_repository_fails_and_a_clone_works` in `crates/cli/tests/e2e/git_gateway/traps.rs`. It failed against the program of 978f3a5.

**Attempt to break it.** None yet.

**Cost.** The gateway cannot see `--update-shallow`, so that flag no longer helps, and the older test of the boundary now uses `--depth`. `git clone --single-branch -b main` sends the same request as a fetch, so it is now refused with the same advice.

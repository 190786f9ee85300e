# A fetch of both `HEAD` and `main` passed for a clone, and a clone of one branch passed for a fetch

Tier 2. Cases: `git-fetch-of-head-and-main-passes-for-a-clone`.

**How it showed.** The trunk's history had an imported merge. `git fetch URL HEAD main:BRANCH` into an empty repository printed a warning, exited 0, and made no branch. `git clone --single-branch -b main` and `git fetch --update-shallow` were refused.

**Cause.** Git accepts a shallow boundary that it did not ask for only in a clone or with `--update-shallow`. [The first fix](git-fetch-into-an-empty-repository-exits-0.md) guessed the command from the request, but these commands send equal requests.

**Fix.** The gateway no longer guesses. If `/trunk.git` has such a merge, it answers Git in protocol version 0, which every version of Git accepts. In that version, Git fails a fetch whose boundary it will not accept. The libraries that know version 2 keep it. If Git still sends such a request in version 2, because the merge has just landed or an older gateway chose the version, the gateway refuses it. [A fetch with a filter](git-filtered-fetch-lacks-the-end-of-the-history.md) does not fail.

**Test.** `a_fetch_of_an_imported_merge_into_an_empty_or_unrelated_repository_fails_and_a_clone_works` in `crates/cli/tests/e2e/git_gateway/traps.rs` has these commands now. The new steps were not run without the fix, but the case shows the bug without it.

**Attempt to break it.** An independent review ran full, shallow and partial clones of a history with merges, and pulled, deepened and pushed from them. Each gave a right answer or failed. With the program of 978f3a5, `git clone --filter=blob:none --no-checkout` of such a history never ended, because Git 2.47 started one fetch inside another. That clone works now. With the fix switched off, the test failed at its first fetch. The review also found [one more way to the open bug with filters](git-filtered-fetch-lacks-the-end-of-the-history.md).

**Cost.** The first request of each fetch of `/trunk.git` now waits until the gateway has derived the quorum's head, also when a partial clone fetches files. That request needed a quorum before too, to check the URL. If the history has a merge, `push.negotiate` only warns, because it needs version 2. A fetch of a commit from before the newest merge then needs `--depth`, unless the first-parent history of that commit has no merge.

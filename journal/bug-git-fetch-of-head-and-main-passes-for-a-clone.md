# A fetch of both `HEAD` and `main` passed for a clone, and exited 0 without `main` (open)

Tier 2. Cases: `git-fetch-of-head-and-main-passes-for-a-clone`.

**How it showed.** The trunk's history had an imported merge. `git fetch URL HEAD main:BRANCH` into an empty repository printed a warning, exited 0, and made no branch.

**Cause.** Git accepts a shallow boundary that it did not ask for only when it clones. This fetch names the newest commit twice and no commit of its own, as a clone does. [Git's other fetches fail](bug-git-fetch-into-an-empty-repository-exits-0.md).

**Why no fix is possible.** The gateway must give one answer to both requests. Without the boundary, the pack lacks the merge's second parent, and both commands fail. With a refusal, no plain clone of such a history works. The trunk does not hold the second parent, and dropping it would change the ids of existing commits. Git's own server gives the same result when it serves a shallow repository.

**Test.** The case shows the bug, and is expected to fail.

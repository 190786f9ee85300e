# After a fetch with a filter, `git log` failed at an imported merge (open)

Tier 3. Cases: `git-filtered-fetch-lacks-the-end-of-the-history`.

**How it showed.** The trunk's history had an imported merge. `git fetch --filter=blob:none` into an empty repository exited 0, and brought the right `main`. `git log` then failed at the merge. A partial clone from before the merge sends the same request if a command names a later commit by its id. `git fetch` then fails in that clone until it is given `--depth`.

**Cause.** Git does not record a shallow boundary that it did not ask for, and it does not check the history of a fetch with a filter. So [protocol version 0](git-fetch-of-head-and-main-passes-for-a-clone.md) does not make this fetch fail.

**What was tried.** The gateway refused the request for a while. That also refused `git clone --filter=blob:none --single-branch -b main`, which sends the same request and gives a right answer. Here Git fails with an error instead of giving a wrong answer, and a fetch with `--depth` repairs the repository.

A second trial left `filter` out of the gateway's capabilities, so that Git would receive every object. The fetch still exited 0, and `git log` still failed. The trial would also have made every partial clone of such a history download all files. The gateway cannot send the missing parent, because the trunk never had it, and cannot drop that parent from the merge without changing existing Git ids.

**Test.** The case shows the bug, and is expected to fail. It also checks the repair.

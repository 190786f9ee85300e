# A clone beside a tag that has a purged file

**Replaced by [entry 511](511-blobs-that-git-never-gets.md): such a tag is listed only by its name.**

The gateway listed such a tag, so a plain clone failed with advice (`git-clone-fails-while-a-tag-has-a-purged-file`). Hiding the tag was built, and did more harm than the refusal.

## The attempt

For [a clone's listing](351-telling-a-clone-from-a-fetch.md), the gateway found the affected tags from the history of each purged path. It listed them under an invalid name, such as `v1..has-a-purged-file`, which Git skips and reports.

| Command | Git 2.47 | Git 2.56 |
|---|---|---|
| `clone`, `clone --bare` | Works, and names the missing tags | The same |
| `clone --filter=blob:none` | Lacks tags that it had before, until its next fetch | Lacks them, and its next fetch fails |
| `clone --filter=blob:none --single-branch` | Fails on the invalid name | The same |
| `fetch --prune --prune-tags` | Not run | Deletes the user's tag |

Leaving the tag out would end the failures, but then silently, and would not end the deletion. Git 2.56 can send the same listing for a fetch as for a clone, so whatever a clone must not see is hidden from fetches too.
A mirror would pass that deletion on. So the attempt was undone. An administrator who prefers plain clones to the tag can delete the tag.

## Other limits of Git's client

These experiments test the arguments of that earlier entry.

| Case | Experiment | Result |
|---|---|---|
| `git-clone-of-one-release-branch-fails-after-a-purge` | The packets of that clone and of `git fetch URL rel:x` were traced, with Git 2.47 and 2.56 | Both requests for a pack have the same options, and want only the branch's commit. Only the listings differ |
| `git-full-clone-does-not-get-a-branch-that-ends-at-a-merge` | A full clone fetched from Git's own server, whose history ended at a merge | Git 2.56 rejected the ref in both versions of the protocol |
| `git-describe-finds-no-tag-before-an-imported-merge` | The same server was cloned | The clone had the older tag, and `git describe` did not find it |
| `git-push-with-a-lease-is-always-stale` | A clone that was behind pushed to Git's own server, which lists `main` | The client rejected the push by itself |

A filtered fetch or clone from that server in version 0 did not end within its time limit, so it gave no verdict on `git-filtered-fetch-lacks-the-end-of-the-history`.

One way remains untried. The gateway could redirect a client's first request to a URL with a random part, which Git would use for the rest of that command. That would connect a listing with its pack, at the cost of a record on the replicas for each clone.

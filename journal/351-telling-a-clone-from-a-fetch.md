# Telling a clone from a fetch without memory

Where a history has a purge or an imported merge, a clone's listing gives `HEAD` the id of the head's *tree*. The clone then wants that tree, and so any gateway knows it by its request for a pack.
The code is in the gateway's `fetch/clones.rs`.

## The problem

In version 2 of Git's protocol, only a clone accepts [a boundary that it did not ask for](307-unasked-boundaries.md). A fetch drops the ref and exits 0. The gateway remembered each token's listings to tell them apart.
That was wrong if two jobs shared a token, and failed if a load balancer sent the listing and the pack to different gateways.

## The options

| Option | Verdict |
|---|---|
| Keep the listings on the replicas | Two jobs with one token are still confused |
| Use version 0 after every purge | `refs/lands/N` and older drafts need version 2 |
| Offer `ref-in-want` | The head could move between a clone's listing and its pack. Not built |
| List a made-up id for `HEAD` | Built first. A gateway of 0.2.0 behind the same load balancer would refuse every such clone |
| List the head's tree | Chosen. It is in the pack anyway. A clone takes its branch from the name that `HEAD` points to |

The choice of the version comes before the client has said anything, so no mark can help there. It still follows a count for each token's name, which the replicas now keep for all gateways. A wrong count fails a fetch, and never gives a wrong result.
Always using version 2 would end that count, but would refuse `clone --single-branch -b` and `fetch --update-shallow` for good.

## What has no safe fix in the gateway

| Case | Why |
|---|---|
| `git-clone-of-one-release-branch-fails-after-a-purge` | That clone does not want `HEAD`, and its request for a pack equals that of `git fetch URL BRANCH:REF`. Serving both would let the fetch exit 0 without its ref |
| `git-clone-fails-while-a-tag-has-a-purged-file` | Git needs every file of every listed tag. The listing is the same with `--filter`, so hiding the tag would silently take it from clones that can have it |
| `git-clone-with-protocol-0-fails-after-a-purge` | Version 0 lists its boundaries before the client speaks, so partial clones would lose their history too |
| `git-filtered-fetch-lacks-the-end-of-the-history` | In version 0 its request equals that of a partial clone of one branch, which must not be refused |
| `git-full-clone-does-not-get-a-branch-that-ends-at-a-merge` | Git takes a new boundary only with `--update-shallow`, or with an `unshallow` line for a boundary that it has. A full clone has none |
| `git-describe-finds-no-tag-before-an-imported-merge` | A boundary hides both parents of a merge, and the trunk lacks the second. Only an import of the merged commits could end this case and the two above |
| `git-push-with-a-lease-is-always-stale` | Git compares the lease with the listed `main` before it sends anything. If `main` were listed, Git would refuse every plain push that is behind |

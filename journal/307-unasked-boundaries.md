# Ending a history where Git did not ask for it

A new clone ends after a purged file, and a shallow clone accepts a ref that ends at another imported merge. `fetch/boundaries.rs` in the gateway has the rules.

## The problem

In version 0 of its protocol, Git fails a whole fetch for one unasked boundary. In version 2 it skips the ref and exits 0. Only a clone accepts the boundary in both.
The gateway must choose the version before the client has said anything.

## The options

| Option | Verdict |
|---|---|
| Hide a branch that ends at an older merge | Most imported release branches do, and their users would lose them |
| Always use version 2 | A fetch into an empty repository must then be refused, even with `--update-shallow`, and so must a clone of one release branch |
| Send `unshallow` and `shallow` for a boundary that the client has | Git then accepts all new boundaries. It works only for shallow clients in version 2. Chosen |
| List the commits after purged files in version 0 | Every listing would have to know the whole history |

So the version follows a note for each token's name: how many merges and purges there were when it cloned. If there are more now, it gets version 2. A fetch that shows the choice to be wrong fails, and corrects the note.

## What failed

A clone wants the head twice in version 2, but so does `git fetch URL HEAD main`, which then exited 0 without its refs. Remembering such a listing was not enough, because a fetch by id lists nothing unusual.
Counting the listings of clones failed behind a load balancer, so [a clone now carries a mark](351-telling-a-clone-from-a-fetch.md).

In version 0 a clone wants the head only once. So `git fetch --filter` into an empty repository cannot be told from a partial clone, and cannot be refused.

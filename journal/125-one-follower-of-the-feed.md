# One follower of the feed

## What holds today

The crate `follower` opens the feed again after each failure, remembers the newest land, merges the revocations, and notices that the node's own token is refused. A regional cache and a Git gateway
each implement `FeedConsumer`, and a search role can do the same.

## The problem

Both nodes had their own copy of that loop, and the copies had drifted. Only the cache kept one pointer for an unchanged list of revocations. Only the gateway slowed down after a refusal.
The gateway also stopped reading its feed while it asked the quorum whether its source lagged.

## Options

| Option | Verdict |
|---|---|
| Also share the head and the recent lands | The cache keeps pages, checkpoints and views, and the gateway keeps a plain queue. One type for both would have been a third design |
| Put the loop into `client` | Every command links that crate, and only nodes follow revocations |
| A small crate with a trait of four methods | Chosen |

The change saves no lines by itself. Its gain is that the rules about revocations stand once. Nothing was measured, because the path of an event is the same.

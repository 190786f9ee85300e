# Two tokens could take every connection of a node

Tier 2. Cases: `read-two-tokens-take-every-connection`.

**How it showed.** Two read tokens held all 1,500 connections of a cache, and a third token got no answer in 15 s.

**Cause.** One caller's share was three quarters of the node's limit. A fair pool holds twice its share, so the listener ran out of places first.

**Fix.** The share is half of what the limit leaves after the connections without a token. A connection that is refused keeps its place among those until it has closed, so a newcomer can displace it.

**Test.** `however_many_callers_take_their_shares_the_listener_has_places_left` in `crates/server/http/src/connection_table.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** One token may have about 49,000 connections instead of 75,000.

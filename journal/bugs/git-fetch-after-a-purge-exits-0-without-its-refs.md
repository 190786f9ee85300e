# After a purge, a fetch exited 0 without its refs

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** A job fetched the head by its id, together with the branches, into an empty repository. Git warned about shallow roots, wrote no ref, and exited 0.

**Cause.** A request that wanted the head twice was taken for a clone, unless the gateway knew better. It got a shortened history, which only a clone accepts.

**Fix.** A request is a clone's only if the same gateway has given that token a clone's listing within a minute. Each listing serves one pack. Such a fetch can still be mistaken while a listing with the same token is unused.

**Cost.** If the listing and the pack of a clone reach different gateways after a purge, the clone is refused with advice.

[A mark in the listing](../351-telling-a-clone-from-a-fetch.md) has since replaced this fix.

**Test.** `a_fetch_that_wants_the_head_twice_is_not_taken_for_a_clone`

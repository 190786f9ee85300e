# Very deep files made a recursive listing time out for ever

Tier 2. Cases: `read-deep-files-make-a-listing-hang`.

**How it showed.** After one token had landed 800 files 2,000 folders deep, another token's listing timed out twice in 120 s.

**Cause.** A walk started over for each level of nodes that was not in memory, and each time looked at all nodes that it held. That made 2,000 passes over up to 1.6 million nodes.

**Fix.** A replica's walk reads a missing node from the disk on the spot. A page ends after 400,000 nodes. On a regional cache, a walk that has started over 48 times ends its page before the first missing node, or else follows only 8 paths further down.

**Test.** `a_listing_of_very_deep_files_comes_in_narrow_pages_and_is_complete` in `crates/server/http/tests/server/views.rs`. It failed without the fix.

**Attempt to break it.** An independent review listed 100 files that were 2,000 folders deep, beside 1,200 others, through an empty regional cache. The listing was complete, and took three pages and 7 s.

**Cost.** Very deep files come in short pages. A cache that lacks their nodes still needs a round trip for each level of folders.

# One token's watches of drafts delayed other tokens' lands

Tier 2. Cases: `read-draft-watches-stall-other-tokens-lands`.

**How it showed.** Beside 32,000 watches of drafts, another token's median land through the same cache took 2.92 s instead of 0.01 s.

**Cause.** The cache forwards each watch as a poll that waits a second. The polls shared a connection with lands, and used up its 8,192 streams.

**Fix.** The polls have a connection of their own. A fair pool limits each caller to 2,048 of them at once, so that connection always has room.

**Test.** `a_flood_of_watches_of_drafts_takes_only_its_share_of_the_polls_of_a_cache` in `crates/cli/tests/e2e/fairness.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** A token with over 2,048 watches of drafts on one cache gets its events later, by a second for each further 2,048.

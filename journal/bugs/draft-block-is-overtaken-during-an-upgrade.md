# During an upgrade, a block that arrived just after a direct land was judged did not stop it

Tier 2. It has no case.

**How it showed.** In the simulation at feature level 2, an owner's block was acknowledged while a slow replica was preparing a direct land of the draft. The land was then accepted too.

**Cause.** Below level 3 the log does not look at blocks, so only the replica's earlier reading of the votes stood in the way.

**Fix.** Below level 3, such a land names the revisions of its drafts, as a submit does. The log has compared those since level 2, also at commit a0f6f1e. If a draft has changed, the land gets a retryable error. An entry can name only the revisions of its lowest changesets, so in a trunk with policies a draft above a change that is no draft waits for level 3. A replica that still runs a0f6f1e ignores blocks on direct lands altogether.

**Test.** `a_block_stops_a_direct_land_that_it_overtakes_even_before_the_strict_rules` in `tools/simulation/tests/simulation/reviews.rs`. It failed when the land named no revisions.

**Attempt to break it.** An independent review read the fix and ran its test, and found nothing. A block that the first reading misses changes the revision, which the log compares.

**Cost.** Until the cluster reaches level 3, each direct land reads its drafts once more, and the stack above must wait or be submitted.

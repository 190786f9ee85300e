# A plain `GET /v1/head` could give an older head than the client had seen

Tier 2. Cases: `check-plain-head-goes-back`.

**How it showed.** A client got head 2 from one regional cache, and then head 1 from another whose link to the replicas had stalled.

**Cause.** A node answered from its own knowledge unless the client sent `fresh=true`. It cannot know what the client has seen elsewhere.

**Fix.** A request with neither `min` nor `fresh` is fresh. `?min=0` gives the earlier, cheap answer.

**Test.** `a_land_is_fetched_ahead_and_stays_readable_with_the_origin_gone` in `crates/cli/tests/e2e/regional_cache.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the tests that changed to `?min=0`. Each still asks for the answer that it checked before.

**Cost.** A plain request takes a round trip to the leader and one to a majority, and gets 503 without a majority.

# One token could stop all saves and reviews on a node

Tier 2. Cases: `read-one-token-stops-all-drafts-and-reviews`.

**How it showed.** One token kept 20 slow saves and too many lands open. All 20 saves of another token got 429.

**Cause.** While anyone's lands were queueing, a node allowed 16 open requests about drafts, counted over all callers.

**Fix.** The limit counts only the requests of the caller that asks.

**Test.** `open_drafts_of_one_caller_leave_room_for_the_drafts_of_others_while_lands_queue` in `crates/core/admission/src/background.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** Many tokens together can keep more drafts open beside a queue of lands.

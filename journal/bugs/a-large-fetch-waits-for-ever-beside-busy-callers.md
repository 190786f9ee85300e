# A large fetch could wait for ever beside two busy callers

Tier 2. Cases: none.

**How it showed.** It was found by reading the code. A request waited without a limit for up to half of a share of fetches. Two busy callers leave too little of the pool free for that.

**Cause.** A fair pool lets small amounts pass a large one, and the large request would take nothing less than its whole amount.

**Fix.** A fetch begins once a 64th of the share fits, and takes as much as fits then.

**Test.** `a_large_fetch_begins_although_other_callers_hold_their_shares` in `crates/core/admission/src/budget.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** A busy node fetches in smaller batches.

# One token's large saves made another token's small save fail

Tier 2. It has no case.

**How it showed.** An independent review found it. On a bucket that takes 0.2 s for each request, one token sent eight saves of 1,000 files at once. Another token's save of 8 KB got 503.

**Cause.** All writes to staging waited in one queue in the order of their arrival, and each save put 128 requests into that queue.

**Fix.** The groups of a write take turns by token before they reach the queue. One token may have 256 requests in it.

**Test.** `a_small_save_does_not_wait_behind_the_many_saves_of_another_token` in `tools/simulation/tests/simulation/reviews.rs`. It failed when the groups took no turns.

**Attempt to break it.** An independent review read the fix and ran its test. A save that names the same contents as a flood joins the flood's write, and waits for it with a retryable error. It found no loss and no wrong answer.

**Cost.** One token stages at most two large groups at once on each replica, also in a folder store.

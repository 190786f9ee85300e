# One reader could keep a draft or a trunk number from all others

Tier 2. Cases: `read-one-reader-blocks-a-draft-for-all-others`.

**How it showed.** One read token used up its own share of fetches, and kept asking for a draft and an old trunk number. Another token's reads of those got 503.

**Cause.** The first request for a view or an overlay builds it for everyone. It waited for its own caller's fetches or threads while all other callers queued behind it.

**Fix.** A request takes its share of fetches before it joins the shared build. A caller also waits at most 1.5 s for another caller's build, and then builds the value once for its own requests. That covers the waits for threads, on replicas and caches alike.

**Test.** `a_caller_whose_fetches_stall_does_not_keep_a_draft_from_others` in `crates/server/http/tests/server/views.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the shared builds, and found no deadlock. If a build takes over 1.5 s, each waiting token repeats it on its own budget. That was not measured.

**Cost.** A view that takes over 1.5 s to build may be built once for each token that waits for it.

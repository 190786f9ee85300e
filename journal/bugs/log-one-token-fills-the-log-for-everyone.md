# One token could fill the log's queue for every other token

Tier 2. Cases: `log-one-token-fills-the-log-for-everyone`.

**How it showed.** One token sent lands of 250 KB that the log refused, and a quarter of another token's one-line lands got 429.

**Cause.** The log takes 64 MiB of unapplied entries from whoever comes first, and one token could have 256 MiB of lands under way on each replica.

**Fix.** Each entry of a land, an upload or a draft first waits for room in its caller's share of the log. It keeps that room until the log answers, even if the caller hangs up. One token's shares on five replicas add up to 30 MiB.

**Test.** `a_caller_holds_a_small_part_of_the_log_and_leaves_room_for_others` in `crates/core/admission/src/budget.rs` checks the bound.

**Attempt to break it.** An independent review had one ordinary token land a file of 150 MiB, land 20,000 files and submit a draft of 30 MB, all at once. Each succeeded, and so did an import of 40 MB.

**Cost.** On each replica, one token can have 1.5 MiB of small lands, 3.5 MiB of uploads and large lands, and 1 MiB of drafts in the log at once. That limits its rate where the replicas are far apart. Each proposal is a task of its own. Neither cost was measured.

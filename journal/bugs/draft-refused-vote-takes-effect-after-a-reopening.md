# A refused vote or result took effect once the reason for its refusal had gone

Tier 2. It has no case.

**How it showed.** An approval was refused because its draft had been abandoned. The author saved the draft again. A second copy of the same request, with the same `retry_id`, was then recorded, and met the policy. The simulation's seed 23, with reviews, also recorded a result of which one copy had been `forbidden` under another policy.

**Cause.** A save reopens a draft, and a land changes a policy, so the reason for a refusal need not last. Nothing remembered the refusal itself.

**Fix.** From feature level 4, a replica that is about to refuse a vote, a comment or a result for an existing draft first proposes the refusal. If another copy has taken effect, the log answers with its receipt, and the request succeeds. Otherwise the log keeps a row under the retry id, which refuses every later copy.

**Test.** `a_vote_or_a_result_that_was_refused_does_not_take_effect_once_its_draft_is_reopened` and `a_result_that_was_forbidden_does_not_take_effect_once_the_policy_has_changed` in `crates/cli/tests/e2e/review/evidence.rs`. Both failed with the binary from before the fix.

**Attempt to break it.** An independent review read the orders of two copies and a refusal, including a refusal by the log itself, and found one verdict in each. Below level 4 no refusal is proposed. It ran the simulation's reviews, in which copies are retried under faults.

**Cost.** The log has a new command. Such a refusal takes a log entry and a row of 20 bytes, and counts against the caller's upload quota.

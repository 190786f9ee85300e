# A vote or a check result was refused for good, and still took effect

Tier 2.

**How it showed.** The simulation's seed 3000903, with reviews, refused the retry of a check result because its draft was abandoned. The result was recorded all the same.

**Cause.** Only the replica that took the request checked that the draft was open, so the log accepted an earlier copy after the draft was abandoned. A retry also looked for the receipt of an earlier copy only before it read the draft.

**Fix.** From feature level 3, the log refuses a vote, a comment or a result for a draft that is abandoned or has expired. A replica looks for the receipt again before it refuses. A copy that was delayed until the draft had been saved again could still take effect, which was [fixed later](draft-refused-vote-takes-effect-after-a-reopening.md).

**Test.** `two_copies_of_a_vote_get_one_verdict_while_the_draft_is_abandoned` in `tools/simulation/tests/simulation/reviews.rs`. It failed without either half of the fix.

**Attempt to break it.** An independent review sent copies of a comment to three real replicas at once, while its draft was abandoned or submitted, 120 times. Either all copies were accepted and the comment was recorded once, or all were refused and it was not recorded. It did not try a copy that is delayed until the next save.

**Cost.** None.

# A waiting submit of a lost content never ended

Tier 3. It has no case.

**How it showed.** A draft renamed a file whose content the blob store then lost. After the approval, `submit --follow` waited without end, and `draft show` said that the draft was about to land.

**Cause.** [The error had become retryable](a-briefly-damaged-content-ends-a-push.md), and the leader repeats a waiting submit after every retryable error.

**Fix.** The leader tries for 20 s. It then cancels the submit, and the event says how to repair the content.

**Test.** `a_waiting_submit_of_a_lost_content_is_cancelled_with_advice` in `crates/cli/tests/e2e/git_gateway/reused_contents.rs`, which failed with the limit raised to 2,000 s.

**Attempt to break it.** We ran it with a content that was damaged for 8 s, and with a blob store that was away for 26 s. Both submits landed. Damage of 26 s cancelled the submit, and a new submit landed after the repair.

**Cost.** After damage that lasts longer, the draft must be submitted again. An outage of the blob store still cancels nothing.

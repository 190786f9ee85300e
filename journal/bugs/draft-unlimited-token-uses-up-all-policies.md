# A token with no path limit used up the room for all policies

Tier 2. Cases: `draft-unlimited-token-uses-up-all-policies`.

**How it showed.** One token filled three top folders with `POLICY` files that held only comments. Another team's first policy was then refused.

**Cause.** The shares were those of folders, and such a token can make any number of top folders. Nothing recorded who had landed a policy.

**Fix.** From feature level 4, each policy in a changeset's header names the token that landed it, and one token may hold half of each limit. The log has a land judged again if its token has changed another policy since the judgement, so lands that race cannot exceed the share together.

**Test.** `a_token_without_paths_cannot_use_up_the_room_for_policies_through_many_top_folders` in `crates/cli/tests/e2e/review/hostile.rs`, which failed with the binary from before the fix. `two_policies_of_one_writer_are_not_both_judged_by_the_room_before_them` in `crates/server/state/tests/rule/drafts.rs` covers the race, and was not run without the fix, whose field it needs.

**Attempt to break it.** An independent review ran two tokens, which [filled the room together](draft-two-tokens-use-up-all-policies.md). It read that a waiting submit is judged under its submitter's share.

**Cost.** A policy in a header has a new optional field. One token's concurrent edits of policies are judged one after another.

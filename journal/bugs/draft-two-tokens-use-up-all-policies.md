# Two tokens used up the room for all policies

Tier 2. Cases: `draft-two-tokens-use-up-all-policies`.

**How it showed.** Two tokens each filled their half of the room with comments. Another team's first policy was then refused.

**Cause.** The shares bounded what one token takes, but kept nothing for anybody else.

**Fix.** A token that has landed at most 8 of the policies in force, of 16 KiB in all, may go a sixteenth beyond the limits. While the trunk is beyond a limit, no other token may add to what it holds, even by editing somebody else's policy. Otherwise it could empty an accomplice's share again and again. Every replica holds all policies in memory, so the reserve is bounded too, and it takes 128 further tokens to fill it. The administrator's reserve lies beyond it.

**Test.** `tokens_that_fill_the_room_for_policies_leave_some_for_a_newcomer` in `crates/server/policy/tests/policy.rs`. It failed without the fix.

**Attempt to break it.** We only read it. The limit is checked before a land is proposed, so no entry of the log replays differently. Below level 4 a policy has no writer, and the limit is as before. Newcomers who take over each other's policies free no more room than they use.

**Cost.** While the trunk is beyond a limit, a token that holds more than a newcomer can remove any policy, but edit only its own. Such a token still needs an administrator, or the removal of other policies, to add one in a full trunk.

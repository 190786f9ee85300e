# One token could use up the room for all policies

Tier 2. Cases: `draft-one-token-uses-up-all-policies`.

**How it showed.** A token for one folder landed 32 MiB of comments as `POLICY` files. Another team's first policy was then refused, and so was an administrator's edit of the root's.

**Cause.** The only limits were those for the whole trunk.

**Fix.** One top folder, and the paths of one token, may hold only half of each limit. An administrator is exempt from that, and has a reserve of an eighth. A token with no path limit can still fill the rest through a second top folder, but cannot stop an administrator.

**Test.** `one_token_cannot_nest_policies_without_end_or_use_up_the_room_for_them` in `crates/cli/tests/e2e/review/hostile.rs`, and `only_an_administrator_can_fill_more_than_half_of_the_room_in_one_part_of_the_trunk` in `crates/server/policy/tests/policy.rs`.

**Attempt to break it.** An independent review filled the room through several top folders, which was [fixed later](draft-unlimited-token-uses-up-all-policies.md). The test of the halves failed without the fix.

**Cost.** Beyond 10,000 policies or 16 MiB in one top folder, only an administrator can add more.

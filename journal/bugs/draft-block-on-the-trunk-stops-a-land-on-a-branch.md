# A block of a draft for the trunk stopped a land on a branch

**Who found it.** A review of the design.

**How it showed.** A direct land on a release branch was refused, because a draft for the trunk with the same id was blocked.

**Why.** The policy gate found the draft by its id alone.

**The fix.** It drops the drafts of other branches before it looks for blocks.

**The test.** `a_block_of_a_draft_for_the_trunk_stops_no_land_on_a_branch`.

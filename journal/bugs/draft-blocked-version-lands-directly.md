# A blocked version landed directly

Tier 2. Cases: `draft-blocked-version-lands-directly`.

**How it showed.** In a folder with `approvals = 0`, `submit` was refused for an owner's block, and `land` then landed the same version.

**Cause.** A direct land was judged without the draft that has its change id.

**Fix.** From feature level 3, the log refuses a direct land of a draft with a block unless the entry names the draft's revision. The replica then reads the votes and judges again. Below that level the replica reads them for every land.

**Test.** `a_block_also_stops_a_direct_land_of_the_draft` in `crates/cli/tests/e2e/review/policies.rs`. It failed without the fix. `a_direct_land_of_a_blocked_draft_must_have_been_judged_with_its_newest_votes` in `crates/server/state/tests/rule/drafts.rs` covers the race.

**Attempt to break it.** An independent review read the race between a block and a land, also across the rise to level 3. Below that level, a block that arrives after the judgement did not stop the land, which was [fixed later](draft-block-is-overtaken-during-an-upgrade.md). The test of the race failed without the fix.

**Cost.** The header of a log entry has a new optional field. Once a trunk has drafts and policies, applying a direct land reads one more row for each changeset.

# One person could fill a draft's history so that others could not act on it

Tier 2. Cases: `draft-stranger-freezes-a-draft-for-good`, `draft-owner-who-saved-a-version-cannot-block`.

**How it showed.** After a stranger's comments, the creator's save and a colleague's approval were refused as too large. An owner who had once saved a version could not block a draft that its creator had filled.

**Cause.** Each class of people had a share of the history, but one person could fill the share of a whole class, and one save makes anybody an author.

**Fix.** From feature level 3, the record counts the bytes of each person. Everybody except the creator, and the owners and required checks that are not authors, has a limit of their own. A vote without comments has extra room, and an owner's bare block may use the whole history.

**Test.** `a_stranger_who_becomes_an_author_leaves_room_for_the_creator_and_for_other_reviewers` and `an_owner_who_is_an_author_can_block_a_draft_that_its_creator_has_filled` in `crates/server/state/tests/rule/drafts.rs`. They failed without the fix.

**Attempt to break it.** An independent review found that [one stranger could still fill the history](draft-stranger-fills-a-draft-with-required-checks.md). Six strangers together still could, which was [fixed later](draft-several-strangers-freeze-a-draft.md). It read that entries below level 3 are decided and stored as before.

**Cost.** A draft's record has a new optional field. One person may add 256 KiB to somebody else's draft, or 512 KiB as an author. Several tokens together can still fill a share.

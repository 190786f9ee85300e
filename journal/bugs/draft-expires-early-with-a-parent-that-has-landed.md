# A version expired with a parent that had landed

Tier 2. Cases: `draft-expires-early-with-a-parent-that-has-landed`.

**How it showed.** A draft was saved on a parent that was five weeks old, and the parent landed at once. Two weeks later the draft had expired.

**Cause.** A version stored the oldest week of its stack for good.

**Fix.** A version stores its own week. Reads, submits and saves test each unlanded parent for expiry. The fault suite no longer counts a version's life from a parent that has landed.

**Test.** `a_version_lives_from_its_own_save_and_not_from_that_of_its_parent` in `crates/server/node/tests/replicas/drafts.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix and the change to the fault suite, and found nothing.

**Cost.** A draft on an expired parent is now listed as open, and needs that parent to be saved again. Versions that were saved before keep their earlier week.

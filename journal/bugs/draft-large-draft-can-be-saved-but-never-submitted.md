# A large draft could be saved but never submitted

Tier 3. Cases: `draft-large-draft-can-be-saved-but-never-submitted`.

**How it showed.** A draft of 180,000 files was saved, but its submit was refused as too large. The same files landed directly.

**Cause.** A submit has a small body, so it was charged to the pool of small lands. It also paid twice for its changes.

**Fix.** A submit of over 4,096 changes is charged to the `upload` pool, as a large land is. The land deducts what the submit has paid already.

**Test.** `a_draft_that_is_too_large_for_the_pool_of_small_lands_is_submitted` in `crates/server/node/tests/replicas/drafts.rs`. It failed without the fix.

**Attempt to break it.** An independent review ran a save, an approval, a rebase and a submit of 290,000 files, and of 4,000 files that each lie 70 folders deep. The second is just below the threshold of 4,096 changes. All succeeded, as did direct lands of the same size.

**Cost.** Each submit reads its stack's versions once more.

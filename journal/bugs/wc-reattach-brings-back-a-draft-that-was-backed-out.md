# A reattach brought back a draft that had been backed out

Tier 1. Case: `wc-reattach-brings-back-a-draft-that-was-backed-out`.

**Found by** an independent test of the clients after a restore.

**How it showed.** A draft landed on the restored trunk, and was backed out. Its commit stayed in the stack, and landed again.

**Cause.** The reattach moved the base past the land without looking for it, and no later pull looks at the lands before the base.

**Fix.** The reattach takes what has landed out of the commits, and out of the shelves.

**Cost.** One more request for each commit.

**Test.** `a_reattach_drops_a_draft_that_has_landed_and_been_backed_out` in `crates/cli/tests/e2e/working_copy/restored.rs`.

# A rebase brought back what a parent that had landed directly removed

Tier 1. Cases: `draft-rebase-brings-back-what-a-landed-parent-removed`.

**How it showed.** The lowest draft of a stack added a line. The middle draft removed it, and landed directly. A rebase and a submit of the top draft put the line on the trunk.

**Cause.** [An earlier fix](draft-rebase-drops-the-drafts-beneath-a-direct-land.md) kept the drafts beneath a landed parent in the stack, and so merged the lowest draft onto the land that had replaced its edit. Commit a0f6f1e did not have this bug.

**Fix.** The rebase is a conflict if a draft shares a file with a higher draft that has landed. A submit already had that rule.

**Test.** `a_rebase_does_not_bring_back_what_a_parent_that_landed_directly_has_removed` in `crates/cli/tests/e2e/review/hostile.rs`. It failed without the fix.

**Attempt to break it.** An independent review rebased the lowest draft first, moved the middle draft off the stack before it landed, and tried to land it with other files than it had saved. No line came back that a landed draft had removed.

**Cost.** Such a stack must be saved again from a working copy.

# A submit conflicted with the land of its own parent

Tier 2. Cases: `draft-false-conflict-with-its-own-parent`.

**How it showed.** Waiting submits were cancelled for a conflict, although only the stack's own lowest draft had landed.

**Cause.** The state is not a snapshot. A parent that landed after its record was read counted as unlanded, and its land then counted as a conflict. The rebase had the same race.

**Fix.** On a conflict, the stack is read again if one of its parents has landed since. The rebase starts over in that case. The fault suite now checks that each conflict of a submit or a rebase has a cause outside the stack's own lands.

**Test.** `a_parent_that_lands_while_the_stack_is_read_is_no_conflict` in `crates/server/replica/src/service/drafts/stack.rs` lands the parent after each possible number of reads. It failed without the fix.

**Attempt to break it.** An independent review landed a parent directly, out of order, and found [a real conflict that was excused](draft-submit-undoes-a-land-from-the-middle-of-its-stack.md).

**Cost.** None.

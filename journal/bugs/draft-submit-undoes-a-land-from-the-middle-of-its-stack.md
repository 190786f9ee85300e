# A submit silently undid the land of a draft from the middle of its stack

Tier 1. It has no case.

**How it showed.** An independent review found it. The two lower drafts of a stack of three edited one file, and the middle draft was landed directly. A submit of the top draft then landed the lowest draft, whose older text replaced the landed one.

**Cause.** The test for conflicts excused the land of every parent, even of a parent above the draft that touches the path.

**Fix.** A parent's land is no conflict only for the drafts above that parent, and only if no higher parent has landed before it.

**Test.** `a_submit_does_not_undo_the_land_of_a_draft_in_the_middle_of_its_stack` in `crates/cli/tests/e2e/review/hostile.rs`. It failed without the fix.

**Attempt to break it.** An independent review landed the middle draft directly, and then the lowest. The top draft then overwrote the lowest draft's land without a conflict. That is now a conflict too, as `a_submit_does_not_undo_a_parent_that_has_landed_after_the_draft_above_it` in the same file shows, which failed before.

**Cost.** None.

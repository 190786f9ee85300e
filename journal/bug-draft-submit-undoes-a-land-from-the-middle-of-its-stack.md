# A submit silently undid the land of a draft from the middle of its stack

Tier 1. It has no case.

**How it showed.** An independent review found it. The two lower drafts of a stack of three edited one file, and the middle draft was landed directly. A submit of the top draft then landed the lowest draft, whose older text replaced the landed one.

**Cause.** The test for conflicts excused the land of every parent, even of a parent above the draft that touches the path.

**Fix.** A parent's land is no conflict only for the drafts above that parent.

**Test.** `a_submit_does_not_undo_the_land_of_a_draft_in_the_middle_of_its_stack` in `crates/cli/tests/e2e/review/hostile.rs`. It failed without the fix.

**Attempt to break it.** None yet.

**Cost.** None.

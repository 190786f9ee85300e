# A submit reported success although the drafts beneath had not landed

Tier 1. It has no case.

**How it showed.** An independent review found it. A stack had a fix in a guarded folder, with a note on top. A stranger landed the note's files directly under its id. A submit of the stack then answered with that land's number, although the fix was not on the trunk.

**Cause.** The submit compared only the top draft with what had landed.

**Fix.** A submit of a landed draft is `stale` unless each version beneath it has landed too, or its clean rebase has.

**Test.** `a_submit_does_not_report_a_land_that_left_out_the_drafts_beneath` in `crates/cli/tests/e2e/review/hostile.rs`. It failed without the fix.

**Attempt to break it.** An independent review landed the middle draft of a stack directly, and then rebased the top draft. It found that [the rebase dropped the lowest draft](draft-rebase-drops-the-drafts-beneath-a-direct-land.md).

**Cost.** A submit of a landed draft reads the records of its parents.

# A rebase dropped the drafts beneath a parent that had landed directly

Tier 1. It has no case.

**How it showed.** An independent review found it. A stack had a fix in a guarded folder, with two drafts on top. A stranger landed the middle draft directly, and rebased the top draft. The author's submit then reported a land, although the fix had left the stack.

**Cause.** A rebase stopped at the first parent that had landed, and took all drafts beneath it for landed too.

**Fix.** A rebase goes on with the highest draft beneath that parent that has not landed.

**Test.** `a_rebase_keeps_the_drafts_beneath_a_parent_that_has_landed_directly` in `crates/cli/tests/e2e/review/hostile.rs`. It failed without the fix.

**Attempt to break it.** An independent review had a stranger save the middle draft without its parent, or on a draft of the stranger's own, before landing it. A submit by id after the rebase was refused both times. The review also found a bug that this fix has added: the rebase merges a lower draft on top of the landed parent, and so brings back a line that this parent had removed (the open bug `draft-rebase-brings-back-what-a-landed-parent-removed`).

**Cost.** If such a lower draft was abandoned or has expired, the rebase is refused, as a submit is.

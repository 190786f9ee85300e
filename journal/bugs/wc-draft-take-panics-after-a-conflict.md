# `draft take` crashed after a conflict in the move to the draft's base

Tier 3. Cases: `wc-draft-take-panics-after-a-conflict`.

**How it showed.** The draft's base tracked a file that the user had as an ignored one, and the draft lay outside the checkout's paths. The command aborted with "an unfinished pull is continued first".

**Cause.** `take_drafts` started to widen the checkout while the move of the base still had a conflict.

**Fix.** `take_drafts` checks for conflicts after each of its steps, and exits with code 3 if there is one.

**Test.** `a_take_reports_a_conflict_in_the_move_to_its_base` in `crates/cli/tests/e2e/working_copy/landed.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** None.

# An abandoned draft landed with the next change

Tier 1. Case: `use-abandoned-draft-lands-with-the-next-change`.

**Found by** an independent test of a week's ordinary work.

**How it showed.** After `draft abandon`, `draft save -m` of another change reopened the draft beneath it, and `submit` landed both.

**Cause.** The commit stays in the stack, and neither a save nor a land looked at its draft's state.

**Fix.** `land` refuses a stack with an abandoned draft. `draft save` reopens only the newest commit, unless it gets `--reopen`, and says so.

**Cost.** One more read for each saved commit.

**Test.** `an_abandoned_draft_does_not_go_along_with_the_next_change` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`.

# The hints for a stack led to discarding the fix to its lower draft

Tier 2. Case: `draft-conflict-with-its-parent-cannot-be-merged`.

**How it showed.** After a fix to the lower draft, `draft rebase` reported a conflict "with the trunk". Its hint, `draft take` and `pull`, merged nothing. `draft save` then blamed "another working copy" and advised `--force`, which would have replaced the fix.

**Cause.** No command could replay a draft on a newer version of the draft beneath it, so no hint could be right.

**Fix.** `draft take ID` does that replay with the machinery of `pull`, including `--continue` and `--abort`. Naming a version still gives exactly that version. The messages say only what is known, and none advises `--force`. The replay follows no rename in the lower draft, so that shows as a conflict.

**Test.** `crates/cli/tests/e2e/working_copy/restacking.rs`.

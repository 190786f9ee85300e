# The hints for a stack led to discarding the fix to its lower draft

Tier 2. Case: `draft-conflict-with-its-parent-cannot-be-merged`.

**How it showed.** After a fix to the lower draft, `draft rebase` reported a conflict "with the trunk". Its hint, `draft take` and `pull`, merged nothing. `draft save` then blamed "another working copy" and advised `--force`, which would have replaced the fix.

**Cause.** No command could replay a draft on a newer version of the draft beneath it, so no hint could be right.

**Fix.** `draft take ID` does that replay with the machinery of `pull`, including `--continue` and `--abort`. Naming a version still gives exactly that version. The messages say only what is known, and none advises `--force`.

**Test.** `crates/cli/tests/e2e/working_copy/restacking.rs`.

**Attempt to break it.** Eleven restacks had renames and newer bases beneath them. The replay looked only at the drafts' own paths, which gave two wrong results. A deletion of a file that had been renamed beneath vanished without a conflict. A new file in the way of a folder of the newer base replayed cleanly, and the trunk's files were moved aside. The replay now follows renames, and knows the files above and beneath its paths, as a pull does.

# Two hints for conflicts did not work

Tier 2. Case: `wc-advice-for-a-renamed-conflict-stops-short-at-a-new-folder`.

**How it showed.** With a new folder at the old name of a renamed file, the advice to take the trunk's version left the file deleted under both names. For a file that quotes conflict markers, the advised `resolve PATH` failed.

**Cause.** The first hint stopped short so that `revert` would not destroy the folder. The second left out `--keep-markers`.

**Fix.** The hints name the missing steps. A user who reverts the old name without moving the folder now loses nothing either.

**Test.** `the_advice_for_a_conflict_in_an_uncommitted_rename_keeps_new_files_at_the_old_name` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs`, and the transcripts of conflicts.

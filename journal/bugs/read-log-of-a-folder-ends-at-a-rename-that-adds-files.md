# The log of a folder ended at a rename that added files

Tier 2. An independent test of the commands that read found it.

**How it showed.** A folder of two files was renamed and got two more. Its log ended there.

**Cause.** New files counted against the only source, although the manual asks only that the folder is new and its source is gone.

**Fix.** Only moved files count.

**Test.** `a_folders_log_is_the_same_before_and_after_its_move_lands` in `crates/cli/tests/e2e/history_answers.rs`, which had expected the wrong answer for such a folder. It failed before the fix.

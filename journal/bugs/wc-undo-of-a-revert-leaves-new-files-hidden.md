# The undo of a revert left new files hidden

Tier 2. An independent test of working copies found it. The fixes around [entry 404](../404-a-new-file-that-goes-missing.md) caused it.

**How it showed.** A user moved a file from an ignored folder to `src`. After `revert --all` and `undo`, a land left out the new files in `src`.

**Cause.** Nothing took back the hiding of files that a move seemed to have uncovered.

**Fix.** `undo` and `unshelve` stop hiding the files that a commit of the restored work would refuse.

**Cost.** They read the hidden files near the restored work. If they also change a rule, the files stay hidden, with a warning.

**Test.** `an_uncovered_file_is_in_doubt_again_when_the_signs_of_its_move_return` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

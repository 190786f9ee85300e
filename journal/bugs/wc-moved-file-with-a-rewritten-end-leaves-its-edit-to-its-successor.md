# A moved file with a rewritten end left its edit to its successor

Tier 1. An independent test of working copies found it.

**How it showed.** A land moved a script, rewrote its end and reused its name. `land --pull` put an edit into the new script.

**Cause.** What the two versions shared passed for a header. That is cautious when a rename is recorded, but here it allowed the merge.

**Fix.** Two texts that share only a header count if they share more lines than the file's own versions do.

**Cost.** A few more merges conflict.

**Test.** `a_moved_file_with_a_rewritten_end_leaves_no_edit_to_its_successor` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

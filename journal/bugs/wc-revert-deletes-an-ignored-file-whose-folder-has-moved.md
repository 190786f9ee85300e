# A revert deleted an ignored file whose folder had moved

Tier 2. An independent test of working copies found it.

**How it showed.** `revert --all` after `mv app src` deleted a file that `/app/local.env` had hidden. Only `undo` brought it back.

**Cause.** The file counted as new.

**Fix.** `revert` and `shelve` first hide the files that a move has uncovered, unless those are named.

**Cost.** Both commands scan the files once more.

**Test.** `a_moved_secret_stays_hidden_when_the_signs_of_its_move_go` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

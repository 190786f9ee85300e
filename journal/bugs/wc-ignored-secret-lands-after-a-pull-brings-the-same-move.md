# A secret landed after a pull had brought the same move

Tier 1. An independent test of working copies found it.

**How it showed.** A user moved `app` to `service`, and pulled the same move. The next land took `service/local.env` along.

**Cause.** The pull removed the edits that showed the move, and only `commit` noted uncovered files first.

**Fix.** Every operation that changes files or the base, and takes an uncommitted edit away, notes them.

**Cost.** Such an operation searches for renames once more if there are new files.

**Test.** `a_moved_secret_stays_hidden_when_the_signs_of_its_move_go` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

# A moved secret landed after a commit of its folder's successor

Tier 1. An independent test of working copies found it.

**How it showed.** After `mv app legacy` and a commit of a new `app/server.py`, the file `legacy/local.env` landed.

**Cause.** A commit noted uncovered files only if it added or deleted a file.

**Fix.** It also notes them if it edits the namesake of a new file.

**Cost.** None.

**Test.** `a_moved_secret_stays_hidden_when_the_signs_of_its_move_go` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

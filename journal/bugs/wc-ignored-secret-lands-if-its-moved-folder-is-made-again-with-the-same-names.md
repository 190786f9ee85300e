# A secret landed if its moved folder was made again with the same names

Tier 1. An independent test of working copies found it.

**How it showed.** After `mv app legacy` and a new `app/server.py`, the file `legacy/local.env` landed.

**Cause.** Only a deleted file could show that a folder had moved.

**Fix.** The old version of an edited file is compared with the added files of its name too.

**Cost.** `status` and `commit` read those versions.

**Test.** `a_moved_secret_stays_hidden_when_the_signs_of_its_move_go` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

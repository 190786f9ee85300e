# A pull merged an unmergeable file in a moved folder

Tier 2. An independent test of the clients found it.

**How it showed.** After an uncommitted `mv app src`, `pull` merged a lock file that `src/.gitattributes` marks with `-merge`.

**Cause.** Only committed and incoming attributes were read.

**Fix.** Uncommitted attributes can forbid a merge too.

**Cost.** None.

**Test.** `a_file_stays_unmergeable_in_a_folder_whose_move_is_not_committed` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

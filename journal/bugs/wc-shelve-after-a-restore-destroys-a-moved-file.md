# `shelve` destroyed a moved file whose land was lost

Tier 1. Case: `wc-shelve-after-a-restore-destroys-a-moved-file`.

**Found by** an independent test of the clients after a restore.

**How it showed.** `unshelve`, `undo` and `land` failed with "there is no object".

**Cause.** A snapshot stores no content that the base has. The reattach made up for that only in commits.

**Fix.** The reattach stores the files of uncommitted moves too.

**Cost.** None.

**Test.** `an_uncommitted_move_of_a_lost_file_outlasts_a_shelf` in `crates/cli/tests/e2e/working_copy/restored.rs`.

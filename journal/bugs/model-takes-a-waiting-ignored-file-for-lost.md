# The random day took a waiting ignored file for lost

A fault of the test, so it has no tier. No work was lost.

**Found by** `a_day_in_a_mount` with `TRUNKLINE_SEED=8232177649892407508`.

**How it showed.** After a killed pull, the test failed with `["w-96"] have left the files`.

**Cause.** The user had moved a tracked file to an ignored name and edited it there, so the file counted as deleted. The trunk renamed the same file to the same name. The pull brought the conflict between the deletion and the rename to that path, and found the ignored file there. It stored that file as a late edit, which waits for the conflict. `status` listed the file as set aside. The file returns when the conflict is resolved or the pull is aborted. The same happens without a kill, and in a plain checkout. The model expected only the word that it writes after a kill to wait for a conflict in an uncommitted edit, so it looked for the file's words too early.

**Fix.** If `status` lists a formerly ignored file as set aside, and words of that file which never landed are missing, the model resolves the conflicts and continues the pull. It then makes the same checks as before, so the words must be back in the files. The product is unchanged.

**Cost.** None.

**Test.** `an_ignored_file_that_waits_for_a_pulled_conflict_comes_back` in `crates/cli/tests/e2e/working_copy/model/mod.rs`.

# A job that deleted `.trunkline` stopped the example runners

Tier 3. A reading of the code suspected it, and a test then showed it.

**How it showed.** A job ran `rm -r .trunkline` in a plain checkout. Before the next job, the runner exited with "is not the root of a working copy", and did so again after each restart.

**Cause.** Without its state, a plain checkout is an ordinary folder, and `release --force` refuses to empty one. The runners had no other way to remove it.

**Fix.** If `release` fails and the folder has no state, both runners remove the folder themselves. The guide to CI tells other runners to do the same.

`release` and `checkout --reuse` still refuse, on purpose. A mark outside `.trunkline` would let them know the folder. But a user may have deleted the state in order to keep the files, and only the runner knows that its folder holds nothing of value.

**Cost.** None.

**Test.** `the_runners_go_on_after_a_job_that_deletes_the_state_folder` in `crates/cli/tests/e2e/example_scripts.rs`.

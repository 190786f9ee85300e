# `revert` destroyed the only copy of new and edited files

Tier 1.

**How it showed.** `revert app` deleted a file that had never been committed, although the help said "like `git restore`".

**Cause.** A plan swaps each old file into a slot, and emptied the slots at its end.

**Fix.** The plan of a `revert` moves the files from its slots to `.trunkline/reverted/N`. That is a rename, so it needs no room and survives a kill. Leaving new files alone, as Git does, would have broken every script that uses `revert --all` to get a clean working copy. For the same reason the copies do not hold up `release`. The cost is that `revert` no longer frees disk space.

**Test.** `crates/client/working-copy/tests/working_copy/reverting.rs`, and `a_revert_that_is_killed_anywhere_keeps_what_it_takes_away` in `crates/cli/tests/e2e/working_copy/plans.rs`.

**Second opinion on `release`.** It deletes the only copy of a reverted file, but only after the user has discarded that file by name or with `--all`, has been told where the copy is, and has then asked to delete the folder that holds it. The copies that do hold up `release` come from commands whose purpose is not to discard files. So this stays as it is.

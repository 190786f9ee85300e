# An import changed Git ids without saying so

Tier 2. Cases: `git-import-changes-ids-silently`.

**How it showed.** After a tree with the mode `040000`, the mode `100664` or an empty folder, every commit had a new Git id, and the import said nothing. The warning for a malformed commit was missing from `--json`, and from a run that was interrupted.

**Cause.** The import checked only each commit's own bytes, and reported only at its end.

**Fix.** The import also reads each changed tree, and notices skipped files, replace refs and grafts. It names the first commit that gets a new id on standard error, before that commit lands, and under `warnings` in its JSON.

**Test.** `an_import_names_the_first_commit_that_gets_a_new_id_even_if_it_fails_later` in `crates/cli/tests/e2e/git.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the fix and the changed snapshot, and found nothing.

**Cost.** An import reads every changed tree once more.

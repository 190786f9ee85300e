# A tracked new file was lost when its folder moved

Tier 1. An independent test of the clients found it.

**How it showed.** After `track tests/expected.log` and `mv tests checks`, the file did not land, and `release` removed it.

**Cause.** The lists of tracked and of newly ignored files hold paths, and forgot a path that was gone.

**Fix.** If such a file is gone, an ignored file of its name takes its place among the newly ignored files. Commands warn of it, and `release` keeps it. It lands only after another `track`, because the match is a guess.

**Cost.** A command scans once more while such a path is gone.

**Test.** `release_keeps_a_tracked_new_file_whose_folder_has_moved` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

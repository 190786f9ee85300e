# `undo` did not take back `track --undo`

Tier 1. Case: `wc-undo-does-not-track-a-file-again`.

**Found by** an independent test of working copies.

**How it showed.** `undo` reported success, but the file stayed ignored, and `release` deleted it.

**Cause.** The new snapshot lacked the ignored file, and `undo` kept that as the user's deletion.

**Fix.** `undo` adds such files to its snapshot. A file that a pulled rule had hidden, and that `track --undo` had given up, stops a release again too.

**Cost.** `track --undo` stores the files that it gives up.

**Test.** `an_undo_protects_the_files_that_were_untracked_again` in `crates/client/working-copy/tests/working_copy/going_back.rs`.

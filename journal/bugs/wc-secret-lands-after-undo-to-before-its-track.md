# A secret landed after an undo to before its track

Tier 1. An independent test of working copies found it. The fixes around [entry 404](../404-a-new-file-that-goes-missing.md) caused it.

**How it showed.** After `track .env`, a commit and `undo --to` that `track`, the next land took `.env` along.

**Cause.** The snapshot of `track` holds the file, so going back restored it as work.

**Fix.** `undo --to` a `track` leaves the files that it tracked on disk, and hidden.

**Cost.** Like any ignored file, such a file keeps its present content.

**Test.** `going_back_to_before_a_track_leaves_the_file_ignored_and_as_it_is` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.

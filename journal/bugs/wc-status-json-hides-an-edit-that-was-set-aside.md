# An edit after a killed `undo --to` left its file unreported

Tier 1. Case: `wc-status-json-hides-an-edit-that-was-set-aside`.

**Found by** the random search for lost work, with seeds 950165 and 950353. An independent test of working copies traced it. Those seeds depend on timing and did not fail again, so the match is an inference.

**How it showed.** An `undo --to` that returned to a conflict was killed, and the user edited that file. The next command took the edit out of the file, and `status --json` did not mention it.

**Cause.** The edit was waiting behind the restored conflict, as after a killed pull. The JSON listed waiting edits only for an unfinished pull, and the command that set the edit aside said nothing.

**Fix.** `status --json` always has `set_aside`, and the command that finishes the move names each such file. The edit returns when the conflict is resolved, as it did before.

**Cost.** None.

**Test.** `an_edit_that_a_killed_undo_sets_aside_is_reported_and_comes_back` in `crates/cli/tests/e2e/working_copy/repeating.rs`.

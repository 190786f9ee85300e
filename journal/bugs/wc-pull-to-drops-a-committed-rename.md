# Moving work to older files dropped a part of it

Tier 1. Cases: `wc-pull-to-drops-a-committed-rename`, `wc-pull-to-with-a-conflict-drops-part-of-a-commit`, `wc-undo-of-a-pull-drops-an-edit-made-since`, `wc-amend-into-an-older-commit-discards-edits`.

**Found by** an independent test of working copies, and a test of the faults that users of other systems have reported.

**How it showed.** `pull --to`, `undo` of a pull and `commit --amend --into` exited 0. A line, a file or a rename that the user had taken back was there again afterwards.

**Cause.** A merge drops what the other side has already, and older files already lack what a later change brought. The one guard against that ran only in `pull --to`, only for a clean merge of contents, and never for an edit that waited.

**Fix.** Each replay onto older files is first tried there and back, and the command refuses if an edit does not survive. See [the decision](../280-checking-a-replay.md).

**Cost.** Such a command merges each contested file three or four times. `undo` and `commit --amend --into` now refuse where they lost work.

**Test.** `random_work_survives_a_trip_to_older_files_or_the_trip_is_refused` and the two tests after it, in `crates/client/working-copy/tests/working_copy/going_back.rs`.

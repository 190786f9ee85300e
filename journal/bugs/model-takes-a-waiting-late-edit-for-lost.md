# The random day's test took a waiting edit for a lost one

Tier 3, a fault of a test. A run of `a_day_in_a_mount` with `TRUNKLINE_SEED=3162501523781212591` found it.

**How it showed.** A pull was killed, and the user added a line to a file that was not committed. The test then failed with `["w-118"] have left the files`.

**Cause.** Nothing was lost. The file's earlier uncommitted version had a conflict, and a later edit of a conflicted file waits until that is resolved. `status` listed the file as set aside. The test resolved conflicts only while the pull was stopped at a commit, so it looked for the line too early.

**Fix.** The test also goes on resolving while that line is missing and the pull has set uncommitted edits aside. It then requires the line in the files, as before. No assertion has changed, and neither has the product.

**Cost.** None.

**Test.** That seed, and two tests in `crates/cli/tests/e2e/working_copy/interrupted.rs` which show that the line comes back: `a_late_edit_comes_back_when_an_uncommitted_conflict_is_resolved` and `a_late_edit_comes_back_after_its_waiting_file_has_moved_aside`.

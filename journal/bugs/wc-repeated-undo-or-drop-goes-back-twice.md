# `undo` and `drop` asked for a second run after they had taken effect

Tier 1. Case: `wc-repeated-undo-or-drop-goes-back-twice`.

**Found by** an independent test of working copies.

**How it showed.** The node cache died while the command ran in a mount. The command exited 75, and the second run took back a second command or commit.

**Cause.** A temporary failure gave code 75 wherever it came, also after the state was saved.

**Fix.** After a temporary failure, these commands open the working copy again and succeed if their operation is in the log. If they cannot tell, they exit 1. `resolve` and `revert` exit 1 in that case if edits were waiting, because a second run would meet those edits.

**Cost.** None.

**Test.** `undo_and_drop_do_not_ask_for_a_second_run_once_they_have_taken_effect` in `crates/cli/tests/e2e/working_copy/repeating.rs`.

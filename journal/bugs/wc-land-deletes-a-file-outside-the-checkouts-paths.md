# `land` deleted a file that the checkout had never shown

Tier 1. Case: `wc-land-deletes-a-file-outside-the-checkouts-paths`.

**Found by** an independent test of working copies.

**How it showed.** One commit added a scratch file outside the checkout's paths, and the next removed it. The trunk had an equal file, and the land deleted it.

**Cause.** The addition merged to nothing, and the deletion stayed. Any replay did that with a change that the stack took back and the trunk had made too.

**Fix.** An edit that puts a file back becomes a conflict if it would change the new base's file. A committed file outside the checkout's paths also conflicts with an equal file of the trunk.

**Cost.** One more merge for such a file.

**Test.** `a_change_that_the_stack_takes_back_does_not_undo_an_equal_land` in `crates/client/working-copy/tests/working_copy/withdrawing.rs`, and `files_outside_a_checkouts_paths_are_not_replaced_unseen` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`.

# A reattach judged an overlay's lower layers by the wrong land

Tier 1. Cases: `wc-reattach-of-an-unmounted-overlay-deletes-a-moved-folder`, and `wc-reattached-overlay-can-never-be-resumed`, which is of tier 3.

**Found by** an independent test of the clients after a restore.

**How it showed.** After a reattach, a folder that had once been moved was empty, and the next land deleted its files. Another overlay could never be resumed.

**Cause.** The lower layers were rebuilt if the base was lost, but they show the land at which the checkout was made. A moved folder points at its old name there.

**Fix.** The layers are rebuilt exactly if their own land is lost. Each missing file that no operation has seen deleted then becomes a conflict. If the base is not lost, the next command examines the files as after a power cut.

**Cost.** After such a rebuild, the user must confirm uncommitted deletions, or all uncommitted edits if the base is not lost.

**Test.** `an_unmounted_overlay_keeps_a_moved_folder_through_a_reattach` and the test after it, in `crates/cli/tests/e2e/working_copy/restored.rs`.

# `release` deleted the only copy of work that an abort or a drop had set aside

Tier 2. Cases: `wc-release-deletes-displaced-work`.

**How it showed.** `pull --abort` moved an amended file to `.trunkline/displaced`. After the next land `status` no longer named it, and `release`
deleted it in silence.

**Cause.** `release` never looked at that folder, and `status` named only the part for the present base.

**Fix.** The copies from `drop` now go to a folder whose name ends in `-dropped`. `release` refuses while such a folder, or one from an abort, holds
anything. `status` names those folders at any base. The copies that each conflict leaves are no reason to refuse.

**Test.** `release_keeps_the_work_that_an_abort_or_a_drop_has_set_aside` in `crates/cli/tests/e2e/working_copy/releasing.rs`. It failed without the
fix.

**Attempt to break it.** An independent review read the fix and ran the case again, and found nothing.

**Cost.** After such an abort or drop, the user must remove the folder or pass `--force`. Copies that `drop` made at a0f6f1e cannot be told from those
of a conflict.

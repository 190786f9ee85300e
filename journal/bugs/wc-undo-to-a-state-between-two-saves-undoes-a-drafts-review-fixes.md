# A commit that came back reverted its own later versions

Tier 1. Cases: `wc-undo-to-a-state-between-two-saves-undoes-a-drafts-review-fixes`, `wc-shelf-from-before-the-upgrade-undoes-a-drafts-review-fixes`. Found by an independent test of the clients.

**How it showed.** After `undo --to` an unsaved state, or `unshelve` of a shelf of 0.2.0, a commit remained that took a review's fixes off the trunk. The same happened without drafts, after `commit --amend`, `land` and `undo --to`.

**Cause.** The commit counted as an amendment of the version that had landed, although it had never held that version. Both the record of the draft and the search of the operation log ignored the order of versions.

**Fix.** `ancestry.rs` follows the log backwards. It skips the time on a shelf, and what an `undo` across the commit's land has taken back. Such a commit gets an empty record, and is compared with its newest ancestor that was sent.
If the log no longer reaches that far, every difference from the land is a conflict.

**Cost.** Going back reads the undone operations once more for each saved commit. If the log has expired, the amended draft of a shelf of 0.2.0 needs `draft save --force`.

**Test.** `going_back_to_an_unsent_version_does_not_revert_the_version_that_has_landed` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`. `an_old_shelf_does_not_revert_the_later_versions_of_its_draft` in `crates/cli/tests/e2e/upgrades/shelves.rs`.

# An older commit passed for an amendment of its draft's newer version

Tier 1. Cases: `wc-undone-take-makes-pull-invent-a-commit-that-undoes-a-land`, `wc-unshelve-of-a-landed-draft-undoes-its-review-fixes`, `wc-undone-take-lets-a-save-replace-a-colleagues-version`.

**Found by** an independent test of the clients.

**How it showed.** After `undo` of a `draft take`, or after `unshelve`, a pull made a commit that reverted the draft's later fixes. A save replaced a colleague's version without a refusal.

**Cause.** The state has one record for each draft. `undo` and `unshelve` brought back the older commit, but not the older record.

**Fix.** A shelf keeps the records of its commits, and an operation keeps the records that it replaces. They come back with the commits. See [the decision](../300-withdrawn-work.md).

**Cost.** Release 0.2.0 refuses a working copy whose newest operation holds such a record.

**Test.** `an_undone_take_neither_replaces_nor_reverts_the_version_that_was_taken` and the three tests after it in `crates/cli/tests/e2e/working_copy/withdrawing.rs`.

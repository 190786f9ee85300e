# A draft or a candidate expired with its oldest part

**Who found it.** An independent test of drafts and the queue.

**How it showed.** Three weeks after its save, a draft could not be read, taken or rebased, because its parent had landed as a rebase (`draft-is-lost-early-when-its-parent-lands-as-a-rebase`). A candidate expired with the oldest version in it.
A live draft could not be merged once its approved version had expired (`draft-cannot-be-merged-once-its-approved-version-expires`).

**Why.** Each version expires by its own week, but a read needs the contents of all versions beneath it. A merge under `merge` starts from the approved version.

**The fix.** A save or a candidate first stages and renews each older version that it contains, with the command `Keep` of feature level 6. Backups, `verify` and purges already follow renewals. Once the approved version has expired, a merge starts from the newest one, and the approval lapses.

The first attempt also renewed replaced versions of landed drafts. The simulation failed on 7 of 40 seeds, because a land must be the last event of its draft. A save on such a version from an earlier week is now refused as `stale`.
Seed 73035 of the sweep of regions then showed that the retry of a save that had succeeded got that refusal. So the refusal goes through the log, which finds the receipt.

The cost is that a save on a parent from an earlier week may have to read the blob store.

**The test.** `queue::expiry`.

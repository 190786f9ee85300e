# An edit resolved a conflict that a killed pull had never reported

Tier 1. Cases: `wc-edit-resolves-a-conflict-that-a-killed-pull-never-reported`.

**How it showed.** A pull met a conflict in a binary file, and was killed after it had saved its last state, but before it had printed anything. The user saved that file again. `land -m` then replaced the colleague's version without a word. That version stayed in the trunk's history.

**Cause.** Any edit resolved a conflict without markers. An edit did not count if the pull's plan was still unfinished, because the user could not know of the conflict then. But the plan ends a moment before the report. A command such as `log` also finishes the plan of a killed pull, and reports nothing.

**Fix.** A merge now saves such a conflict as `OpenWhile::Unreported`, which is open whatever the file holds. A command that fails with a list of conflicts prints that list first, and only then marks them as reported. From then on an edit resolves them. `status` marks nothing, because an editor or a prompt may run it unseen. `resolve` and `revert` work at any time. The conflicts that question a missing or damaged file after a copy or a power cut are not merges, and have not changed.

**Test.** `an_edit_resolves_a_binary_conflict_only_once_that_has_been_reported` kills a pull at each `fsync`, with and without a `log` afterwards. It failed with the program from before the fix. The random day no longer has the excuse `may_have_resolved`. It counts a conflict as seen if the killed pull had printed it.

**Attempt to break it.** A second reader ran 27 variants in a checkout and in a mount, and all held. `pull`, `pull --continue`, `land` and `backout` were killed at their first write to standard error. Then other commands ran, or the file was edited, deleted or renamed. After a report, plain or in JSON, an edit resolved the conflict, and an untouched file of 20 MB did not. The reader also read the change to the random day. It is stricter than before, because it now excuses only a conflict that the pull has printed.

**Cost.** Reporting such a conflict reads its file and saves the state once more. If only `status` or a warning of `land` has shown the conflict, an edit does not resolve it, and the next `commit`, `land` or `pull` refuses. Older programs refuse a working copy while it holds an unreported conflict.

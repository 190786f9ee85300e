# The server's rebase guessed what an edit means

**How it showed.** In two opposite ways. An approved `PasswordAuthentication yes` landed under another `Host` line, because the trunk had split the section and the rebase kept the approval.
And the server refused to merge two packages that were added far apart in a `Cargo.lock`, although `pull` merged them.

**Cause.** A rebase kept approvals, so it had to decide whether a merge preserves meaning, without knowing the language. Every rule was too weak for some files and too strict for others.

**Fix.** [An approval binds exact contents](../115-approvals-bind-exact-contents.md).

**Tests.** `a_merged_file_needs_a_new_approval_and_new_checks_and_its_reviewer_sees_only_the_merge`, `a_rebase_merges_distant_edits_of_a_lockfile` and `evidence_that_an_older_release_carried_over_a_merge_does_not_hold`.

**Attempt to break it.** No approval outlived a merged or saved change of mode, an amended lower draft, a save that was undone, or an approval of one's own agent's agent. A merge by a replica of 0.1.0 ended the approval
on each upgraded replica. The replicas that still run 0.1.0 count it until they are upgraded.

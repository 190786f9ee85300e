# A push landed a file that a reviewer had taken out

Tier 1.

**Found by** an independent test of the Git gateway.

**How it showed.** A reviewer removed a file from a pushed draft, and landed it. The author ran `git pull --rebase` and pushed her next commit, which also landed that file.

**Cause.** Git keeps the part of a commit that its upstream lacks. The gateway took that rest for a new change.

**Fix.** A push for review records a hash of each commit's author, date and subject, which also works without a `Change-Id:` line. A later commit with that hash is refused if its draft has landed on that branch with other files than were last pushed. Beneath the pushed commit, a merge by the server counts too, because the pull keeps such a commit whole once it has been backed out.

**Cost.** One more call to the replicas for each push, and one more record for each commit under review. A backup holds no such record, and release 0.2.0 made none. So a commit beneath the pushed one is also refused if its change id names an amended draft that has landed. Without the record, the pushed commit itself and a commit without a change id still land (`git-push-lands-the-rest-of-an-amended-draft-after-a-restore`). Putting the records into backups would end that for restores, and was not tried.

**Test.** `what_a_reviewer_took_out_of_a_landed_draft_does_not_land_after_a_pull`, `a_draft_that_was_merged_and_backed_out_does_not_land_again_after_a_pull`, `the_rest_of_a_landed_drafts_commit_is_known_after_a_restore`

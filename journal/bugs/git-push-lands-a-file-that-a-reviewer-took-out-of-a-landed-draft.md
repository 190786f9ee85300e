# A push landed a file that a reviewer had taken out

Tier 1.

**Found by** an independent test of the Git gateway.

**How it showed.** A reviewer removed a file from a pushed draft, and landed it. The author ran `git pull --rebase` and pushed her next commit, which also landed that file.

**Cause.** Git keeps the part of a commit that its upstream lacks. The gateway took that rest for a new change.

**Fix.** A push for review records a hash of each commit's author, date and subject, which also works without a `Change-Id:` line. A later commit with that hash is refused if its draft has landed on that branch with other files than were last pushed.

**Cost.** One more call to the replicas for each push, and one more record for each commit under review. A backup holds no such record, and release 0.2.0 made none.

**Test.** `what_a_reviewer_took_out_of_a_landed_draft_does_not_land_after_a_pull`

# A backport and a job's own commit were taken for fetched drafts

Also the case `git-job-cannot-land-its-own-commits-under-another-committer`.

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** Two pushes were refused as building on a draft: landed drafts that were cherry-picked onto a release branch, and a job's commit that was saved within the second of its date.

**Cause.** [The two exceptions](../379-a-drafts-commit-after-any-rebase.md) were too narrow. They needed a land within the commit's second, or the author as the committer.

**Fix.** The land's date does not matter if it is on another branch. The committer does not matter if the pusher saved the version from that very commit.

**Cost.** The job's commit is still refused if another token pushes it (`git-push-of-a-jobs-commits-by-another-token-is-refused`).
The record alone cannot exempt it, because anybody's unchanged push of a fetched draft leaves the same record.

**Tests.** `the_commit_of_a_landed_draft_is_backported_beneath_another_commit`, `a_job_lands_its_own_commits_under_another_committer`

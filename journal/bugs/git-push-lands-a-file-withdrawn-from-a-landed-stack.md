# A push still landed a rebased draft

**Found by** an independent test of the fixes to the Git gateway.

**How it showed.** After `git pull --rebase`, a push landed a file that had been amended out of a landed stack. An open draft landed in three more cases: `git-push-lands-a-draft-that-jujutsu-has-rebased`,
`git-push-lands-a-rebased-draft-whose-author-has-an-address` and `git-push-lands-a-rebased-draft-after-a-commit-from-a-fast-clock`.

**Cause.** The search for the commit's version guessed which commits it could skip.

**Fix.** [The name, the date and the subject decide.](../379-a-drafts-commit-after-any-rebase.md)

**Cost.** Two concurrent calls to the replicas for each pushed commit whose author's date is in UTC. One reads half an hour's versions. Such a commit takes two records when it is pushed for review.

**Test.** `git_gateway/rebased_drafts.rs`

# A mark in a draft's commit

The author's address in the Git commit of a draft names its version: `bob <d7@draft.trunkline.invalid>`. Every version now has that mark, and a marked commit never lands by a push. The search below is deleted, because [only a change id names a change](510-only-a-change-id-names-a-change.md).

## The problem

[The search by name, date and subject](379-a-drafts-commit-after-any-rebase.md) needs the cluster to have the draft, and all three facts to survive. A restore, a future date and a conflict each defeated it.
It also matched a job's own commits, and each exception for those let a fetched draft through or proved too narrow.

## The options

Only the last was built, and none was measured.

| Option | Verdict |
|---|---|
| One push may land only commits of one author | It refuses applied patches and backports, and still lands the pusher's own fetched draft |
| A lower commit without an address must be a copy of a land | It refuses jobs without an address, and the lands that a restore has lost. Jujutsu fills the address in |
| A header in the commit | `git rebase` drops unknown headers |
| A trailer in the message | `git commit --amend -m` drops it, and otherwise it enters the message of the next version |
| The author's address | Chosen. Git and Jujutsu keep it until the user names another author, and a saved draft does not keep it |

## What it took

An upgrade may change no commit id. So a version has the field `marks_git_commit`, which is set once all replicas and regional caches run 0.3.0. A first attempt reused `omits_landed_parents`, which turned out to be set only in stacks.

A restored cluster never reuses a version's number, so a mark that names no version means a lost draft. That commit may also hold lower drafts, so it does not land even as the pushed commit. It can be pushed for review.

The search stays for unmarked commits. Its two exceptions for jobs are gone, because a commit with an address is now compared only with versions from before the upgrade.
That let a commit through whose address was replaced, so [the search covers all versions again](bugs/git-push-lands-a-draft-whose-address-was-replaced.md).

## What has no fix

Release 0.2.0 gave a draft's commit exactly the form of a land's. If a restore loses both, the two cannot be told apart, and users must be able to push lost lands again
(`git-push-lands-an-unmarked-draft-that-a-restore-has-lost`). An unmarked commit with a future date is also still missed after both a restore and a rebase.

The second option was built later: a push refused every lower commit with a date in UTC and no address. The lost draft then stayed off the trunk.
But the same push was also refused if the draft had landed before the restore, which breaks the documented way to push lost lands again. So the rule was not kept.
The two commits differed only in the committer, because another person had submitted the draft. That does not help: authors submit their own drafts, and a rebase replaces the committer.

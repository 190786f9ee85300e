# A push for review took a second change for an amend of the first (open)

Tier 2. Cases: `git-review-push-takes-another-change-for-an-amend`.

**How it showed.** A script made two branches in one second. Their commits had the same author, date and subject, added a line at the same place of one file, and had no `Change-Id:` line. The second push saved a new version of the first one's draft.

**Cause.** Such a commit has nothing that names its change, so the gateway goes by its author, date, subject and edits.

**Why no fix is possible.** A user can check out the first commit, replace its edit with the second one, and run `git commit --amend`. That gives the second commit byte for byte, with the same id, and so the same push. [P89](../../reports/promises.md) promises that this push saves a new version of the same draft. The case demands that it does not. Git tells a server neither the local branch nor that a commit was amended, so no rule can meet both demands. Demanding a `Change-Id:` line, as Gerrit does, would break P89 for every plain amend.

**What was tried.** The gateway now [refuses a commit that edits only other lines](git-review-push-replaces-a-change-to-other-lines.md), which ended the first form of the case. To refuse a commit that rewrites the same lines too would refuse the most common amend, the correction of a line after a review. The dates do not tell the two apart either. An amend in the same second has the same committer date as a new commit, and a rebase gives a new commit a later one.

**What limits the harm.** The push names the version that it replaces, and that version stays readable. A `Change-Id:` line always keeps two changes apart.

**Second opinion.** An independent review ran the case, and agrees. The two histories give the gateway the same requests, and P89 and the case demand opposite answers. The case has since been changed to two edits at one place.

**Test.** The case shows the bug, and is expected to fail. It also checks that the amend gives the same commit.

**Ended in 0.2.0,** when [the guess was deleted](git-amends-were-guessed.md).

# A push for review refused an amend that moved its edit (open)

Tier 3. Cases: `git-review-push-refuses-an-amend-that-moves-its-edit`.

**How it showed.** An author moved her only new line to another place in the same file, amended the commit, and pushed it. The gateway asked for `-o replace=VERSION`, although [P89](../../reports/promises.md) promises that a plain push works.

**Cause.** This is the cost of [the refusal of a commit that edits only other lines](git-review-push-replaces-a-change-to-other-lines.md).

**Why no fix is possible.** A script that adds the same line at two places, on two branches and within one second, can make the same two commits. A later committer date does not prove an amend of the first commit either, because the second may have been amended or rebased before its first push. The gateway must either refuse both pushes or replace a change in both. A refusal loses nothing and names the way on, so it stays.

**What was tried.** Both histories were made with Git 2.47: an amend that moves the line, and a second branch that adds the line at the other place. Their commits had the same id. They also had the same id when the amend came ten minutes later, and the second branch was amended then without a change. So a rule that accepts moved lines, a later committer date, the same parent, or all three also lets one change replace another. Saving the commit as a new draft would lose nothing, but would break P89 without an error, and leave the old draft open. Moving the old change to a new draft would leave its comments, and the id that its author knows, with another change.

**Test.** The case shows the bug, and is expected to fail.

**Ended in 0.2.0,** when [the guess was deleted](git-amends-were-guessed.md).

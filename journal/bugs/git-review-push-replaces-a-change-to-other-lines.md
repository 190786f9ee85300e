# A push for review replaced another change that edited other lines of the same file

Tier 2. It has no case.

**How it showed.** A script made two branches in one second, and each updated another line of one file. The commits had the same author, date and subject. The second push saved a new version of the first one's draft, so the first update was in no open draft.

**Cause.** One shared path was enough to take a commit without a change id for an amend.

**Fix.** The gateway compares both the draft and the commit with the files that the draft was written on. If the commit leaves alone every line that the draft edits, the gateway cannot tell an amend from another change, and refuses the push. The refusal names both ways on: another subject or a `Change-Id:` line, or `-o replace=VERSION`. A file that is added, deleted or over 1 MiB is not compared, and counts as a common edit. So do more than 200 shared files, or over 8 MiB of them. [Two changes to the same lines](git-review-push-takes-another-change-for-an-amend.md) still pass for one.

**Test.** `a_commit_that_edits_only_other_lines_than_its_draft_replaces_it_only_on_request` in `crates/cli/tests/e2e/git_gateway/review.rs`. Without the fix, its push of the other change succeeded.

**Attempt to break it.** The fix's author ran 25 rounds of a random edit, a rebase and an amend. One true amend was refused, which fits two diffs that showed one edit at different places among equal lines. The gateway now also accepts a commit that differs less from the draft than a separate change would. `an_amend_that_keeps_an_edit_among_equal_lines_is_recognized` in `git-gateway` checks such amends. An independent review saw that test fail without the change. It ran twelve kinds of amend, with empty, binary, large and many files. Only [the amend that moved its edit](git-review-push-refuses-an-amend-that-moves-its-edit.md) was refused.

**Cost.** An amend that gives up all its edits for other lines of the same files needs `-o replace=VERSION`, although P89 promises that a plain push works. A push of an amend reads the draft's file list again, and up to 8 MiB of contents.

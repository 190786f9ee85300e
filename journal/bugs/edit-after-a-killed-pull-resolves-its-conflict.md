# An edit after a killed pull resolved a conflict that the user had never been told of

Tier 2. Cases: none.

**How it showed.** It was found by reading. A pull met a conflict in a binary file, and was killed before it had written its other files. The user edited the binary file again, and `land` exited 0 and overwrote the colleague's version.

**Cause.** A conflict without markers counts as resolved once its file changes, even if no command has reported it.

**Fix.** The command that finishes an interrupted plan opens every such conflict again, on the file as it is then. A pull that is killed after it has written all its files counts as having reported its conflicts.

**Test.** `an_edit_does_not_resolve_a_conflict_that_a_killed_pull_has_not_reported` in `crates/cli/tests/e2e/working_copy/plans.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing. The randomized test had come to excuse an edit of any conflicted binary file in a stopped pull. It now resolves that file, and again excuses only an edit that goes into a commit.

**Cost.** After a killed command, a conflict that was resolved by an edit needs a `resolve`.

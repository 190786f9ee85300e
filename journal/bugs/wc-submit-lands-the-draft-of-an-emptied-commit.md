# `submit` landed the draft of a commit that the user had emptied

Tier 1. Cases: none.

**How it showed.** The first of two saved commits conflicted in a pull, and the user took the trunk's file, which emptied that commit. The other land was then undone, and the drafts were rebased. `submit` with no name landed both drafts, including the change that the user had given up.

**Cause.** `submit` required only the commits that have changes to be saved. The second commit's version still had the first commit's draft as its parent.

**Fix.** `submit` with no name reads the drafts that would land with the newest one. It refuses unless each belongs to a commit of the stack that has changes. `draft save` then saves the stack without the emptied commit.

**Test.** `a_submit_never_lands_the_draft_of_a_commit_that_the_user_has_emptied` in `crates/cli/tests/e2e/working_copy/landed.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the fix, and found nothing.

**Cost.** `submit` with no name reads each draft beneath the newest once more.

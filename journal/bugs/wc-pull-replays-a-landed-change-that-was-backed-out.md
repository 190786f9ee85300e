# `pull` kept a change that had landed and been backed out

Tier 1. Cases: none.

**How it showed.** Another working copy landed the second commit of a stack without the first, and the land was backed out. The author's `pull` kept that commit whole, and `land` brought the change back. The same happened to a commit that a copy of the folder had landed, if the author had amended the same file since.

**Cause.** `pull` subtracted lands only from the oldest commits of the stack. Without a saved version, it subtracted a file only if the land had exactly that file.

**Fix.** `pull` compares every commit that has landed with its land. It moves the landed part beneath the older commits, and merges it into those that edit the same file. A land's change to a file is subtracted whenever the commit's file contains all of it. If the two commits' changes to a file do not merge, that change stays in the stack as a visible commit.

**Test.** `a_backed_out_land_of_a_later_commit_does_not_come_back` and `a_backed_out_land_of_a_copy_does_not_come_back_with_an_amendment_of_the_same_file` in `crates/cli/tests/e2e/working_copy/landed.rs`. They failed without the fix.

**Attempt to break it.** An independent review landed the second of two commits to one file in eight ways, with and without a backout, and no work was lost. The backed-out change still stayed in the stack if the two commits changed neighbouring lines, or if the land had a further edit of that file. [That is fixed too](wc-pull-keeps-a-backed-out-land-of-a-later-commit.md).

**Cost.** None.

# The reviewed half of a split was refused after a rebase

Tier 3.

**Found by** an independent test of earlier fixes to the Git gateway.

**How it showed.** Both halves of a split commit were reviewed, and one landed. After a rebase over an edit of its file, the other was refused.

**Cause.** A commit counted as reviewed only if its files were equal to those of a version.

**Fix.** It is enough that its edits are the same.

**Cost.** The files of such a commit are compared once more.

**Test.** `the_reviewed_half_of_a_split_lands_after_a_rebase`

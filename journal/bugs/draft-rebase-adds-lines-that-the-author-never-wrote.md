# A rebase could make a draft add lines that its author never wrote

Tier 1. It has no case.

**How it showed.** An independent review found it. An approved draft only swapped two blocks. The trunk briefly held a harmful line in one block, and a stranger rebased the draft three times. The draft then landed with that line, on the old approval and under its author's name. Amended parents could do the same, where the approval lapsed but the name stayed.

**Cause.** After a merge, the move of one block can be read as a move of its neighbour. Later merges then take the neighbour's lines for the draft's own.

**Fix.** The server's rebase reports a conflict if the merged edit adds or removes a line that the edit did not add or remove before. Blank lines do not count. A rebase may still drop a hunk that the trunk or a parent has made, and the land then keeps its author, who wrote every line that is left.

**Test.** `a_rebase_does_not_make_a_draft_add_a_line_that_its_author_never_wrote` in `crates/cli/tests/e2e/review/evidence.rs`. It failed without the fix.

**Attempt to break it.** An independent review rebased 600 random edits of real source files, of which `git merge-file` merged 525 cleanly. The server gave the same text for 524, and reported a conflict for one, in the half whose edits could move lines. The review found no way to add a new line, but three rebases could still carry an approved line into another function, which was [fixed later](draft-rebases-move-an-approved-line.md).

**Cost.** A rebase computes two more diffs for each file that it merges. A draft that moves lines may have to be merged in a working copy, and approved again.

# The second try of a draft that only moves lines was refused

Tier 3.

**Found by** an independent test of earlier fixes to the Git gateway.

**How it showed.** An amended draft only moved lines, landed and was reverted. Once the trunk had edited that file, a cherry-pick of the land was refused.

**Cause.** The comparison of added and removed lines could not tell for a move, and doubt refuses. The fix for withdrawn lines with a later date had brought that comparison.

**Fix.** If two edits only move lines, the gateway compares which lines they make neighbours.

**Cost.** None is known.

**Test.** `a_reverted_draft_that_only_moves_lines_is_tried_again`

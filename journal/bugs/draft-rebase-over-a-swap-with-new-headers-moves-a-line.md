# A rebase over a swap of two functions with new headers moved an approved line

Tier 1. It has no case.

**How it showed.** A draft added a line to the first of two similar functions. The trunk swapped the functions, and made both public. One rebase then put the line into the other function, and kept the approvals. If the trunk had also added that line to the other function, the rebase took it out of the draft, and the rest could land without it.

**Cause.** A line had to stay beneath the nearest line that occurs once in both bases. A header that the trunk has changed occurs in only one base, so the comparison skipped it. Lines that left the edit were not compared at all.

**Fix.** The lines between that anchor and the edit must be the same in both bases, apart from blank lines. An edit that replaces an anchor is exempt, because that anchor fixes its place. A line may leave the edit only if the trunk has made the same edit in the same place.

**Test.** `a_rebase_over_a_swap_that_also_changes_both_headers_does_not_carry_a_line_into_the_other` and `a_rebase_does_not_drop_a_line_that_the_trunk_has_added_to_another_function` in `crates/cli/tests/e2e/review/evidence.rs`. Both failed without the fix. A run by hand merged 150,000 random edits of similar functions with trunks that swapped, added and removed functions and changed their headers. The result was wrong in 11,358 merges before the fix, and in none after it.

**Attempt to break it.** An independent review ran deletions and replacements in a function's body, which held. It also ran edits at a file's start and above the line that names their block, and [those moved](draft-rebase-moves-an-edit-whose-name-comes-beneath-it.md). It read that an edit of a file which the trunk has renamed is a conflict.

**Cost.** More rebases are conflicts, for example if the trunk renames a function in which only repeated lines precede the edit. Of 970 real edits from this repository's history that a plain merge accepts, 8 are conflicts, against 1 before.

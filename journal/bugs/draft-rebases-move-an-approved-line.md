# Rebases carried an approved line into another function

Tier 1. Cases: `draft-rebases-move-an-approved-line`.

**How it showed.** An approved draft added a line to the first of two similar functions. Three lands rearranged the file, and a stranger rebased the draft after each. The line landed in the second function, on the old approval. One land that swapped the two functions did the same with a single rebase.

**Cause.** Each rebase was compared only with the version before it, and only by which lines it added and removed. A diff also reads a swap of two similar functions as a change of their two names.

**Fix.** A rebase is a conflict unless two more things hold for each merged file. Each edited line stays beneath the same anchor, which is the nearest line above that occurs once in both bases. And one merge from each earlier version that an approval could come from gives the same text. If that version has expired, the new edit is merged back onto its base, and must give its hash. A conflict changes nothing, so a rebase that succeeds still keeps the approvals and results.

**Test.** `a_series_of_rebases_does_not_carry_a_line_into_another_function` and `a_rebase_over_a_swap_of_two_functions_does_not_carry_a_line_into_the_other` in `crates/cli/tests/e2e/review/evidence.rs`. Both failed with the binary from before the fix. `an_approval_outlasts_many_rebases_over_other_edits_of_its_file` covers ordinary rebases.

**Attempt to break it.** An independent review ran a land that swaps the functions and changes both headers, and [the line moved](draft-rebase-over-a-swap-with-new-headers-moves-a-line.md). It added a test of the comparison with a live and with an expired version, which held. It also merged 970 real edits that a plain merge accepts. The anchors refused one, an edit of `Cargo.lock` with many blocks of repeated lines. Such a text has several equally good diffs, and the comparison refuses if the two bases get different ones.

**Cost.** A rebase merges a file once more for each earlier rebase that merged it, up to 256 MiB in all. More rebases are conflicts, for example if the trunk has moved the line above an edit. Of 146 real edits from this repository's history, each rebased over three commits of its file, 4 met a conflict, against 2 before the fix. The author then pulls in a working copy, and the file needs a new approval.

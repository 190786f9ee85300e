# A comparison of versions showed a replaced file as a rename, and its lines landed unseen

Tier 1. It has no case.

**How it showed.** A draft's first version deleted `app/util`. Its second gave that file the text of `app/old`, which a parent draft added, and deleted `app/old`. `draft diff --from` showed a rename without lines. The third version had no parent, and harmless text at `app/old`. Its comparison showed only that text, and `app/util` landed unseen.

**Cause.** Next to a version that deletes it, a replaced file looks added, so the command paired it with a deleted file. But a later comparison [shows only true additions whole](bug-draft-comparison-hides-a-file-that-was-reviewed-as-a-rename.md) once the source differs. The review page pairs no files in a comparison.

**Fix.** The command never shows a file that existed beneath the draft as the target of a rename.

**Test.** `a_comparison_of_versions_does_not_show_a_replaced_file_as_a_rename` in `crates/cli/tests/e2e/review/evidence.rs`. It failed with the binary from before the fix.

**Attempt to break it.** None yet.

**Cost.** Such a comparison is longer.

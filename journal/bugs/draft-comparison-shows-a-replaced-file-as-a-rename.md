# A comparison of versions showed a replaced file as a rename, and its lines landed unseen

Tier 1. It has no case.

**How it showed.** A draft's first version deleted `app/util`. Its second gave that file the text of `app/old`, which a parent draft added, and deleted `app/old`. `draft diff --from` showed a rename without lines. The third version had no parent, and harmless text at `app/old`. Its comparison showed only that text, and `app/util` landed unseen.

**Cause.** Next to a version that deletes it, a replaced file looks added, so the command paired it with a deleted file. But a later comparison [shows only true additions whole](draft-comparison-hides-a-file-that-was-reviewed-as-a-rename.md) once the source differs. The review page pairs no files in a comparison.

**Fix.** The command never shows a file that existed beneath the draft as the target of a rename.

**Test.** `a_comparison_of_versions_does_not_show_a_replaced_file_as_a_rename` in `crates/cli/tests/e2e/review/evidence.rs`. It failed with the binary from before the fix.

**Attempt to break it.** We ran about 600 random versions of drafts over changing parents, each compared with the one before by the command and by the page. No line was hidden, but such runs missed this bug on an older binary too. So we searched a model of the command exhaustively: every series of versions over three paths of one folder, with two texts. It hid lines without this fix, and none with it. The model leaves out rebases and renames with edits.

**Cost.** Such a comparison is longer.

# A comparison of versions hid a file whose lines no review had shown

Tier 1. It has no case.

**How it showed.** A parent draft added a file, and the draft above it renamed that file within its folder. An owner approved the rename, whose review showed no lines. The author then saved the draft without the parent, with harmless text at the old name. The comparison with the approved version showed only that text. The owner approved again, and the renamed file landed unseen. A source that the trunk had changed or deleted hid the file in the same way.

**Cause.** A comparison judged each path alone, and left out a file that both versions add. But a review shows an added file as a rename, relative to a deleted file.

**Fix.** If one version deletes a file that the other does not delete, `draft diff --from` and the review page show every added file whole, with a warning. The command then pairs no renames. Approvals lapse as before: the old name needs a new approval, and a rename from another folder has its own warning.

**Test.** `a_comparison_of_versions_shows_a_renamed_file_whole_once_its_source_is_another` in `crates/cli/tests/e2e/review/evidence.rs`. It failed with the binary from before the fix.

**Attempt to break it.** We ran a draft with 5,000 other deletions, changes of mode, symlinks, and parents that landed in another version before a submit and a rebase. The fix held. We read the handling of copies, which a draft cannot record, and of binary files. Two other renames still hid lines in our runs: [one onto a replaced file](draft-comparison-shows-a-replaced-file-as-a-rename.md), and [one to a policy](draft-review-hides-a-file-that-is-renamed-to-a-policy.md).

**Cost.** After such a change, a reviewer sees added files again that were no renames. A page that compares an added file reads the whole file lists of both versions.

# A stopped pull advised a `revert` that deleted the files in a new folder

Tier 1. Cases: `wc-pull-advises-a-revert-that-deletes-a-new-folder`.

**How it showed.** A pull stopped at a file that a commit and the trunk had both edited. The user replaced that file with a folder of the same name, and wrote a new file there. `pull --continue` refused, and advised restoring the deleted file with `revert PATH`. That command deleted the new file and kept no copy. The commit's own version stayed in `.trunkline/displaced`. No release has this bug.

**Cause.** `revert PATH` deletes the added files beneath `PATH`, as it is meant to. The advice of [the refusal](wc-pull-drops-a-conflicted-file-that-it-cannot-recognize.md) did not allow for a folder at that path. It said to move new files away only after `revert` has not been enough.

**Fix.** The refusal names the conflicted files that are gone. If a new file lies beneath or above one of them, it does not advise `revert`. It says to move the new folder or file out of the working copy until the pull has finished.

**Test.** `the_advice_for_a_conflicted_file_that_became_a_folder_keeps_that_folder` in `crates/cli/tests/e2e/working_copy/nothing_lost.rs`. It failed without the fix. The case holds.

**Attempt to break it.** We ran 34 variants with the real program in a plain checkout, and followed the advice of this refusal wherever it appeared. They put a folder in place of the file, or a file or link in place of its folder. They also covered a file against a folder in both directions, `NAME~local` files, and several conflicts at once. No text was lost, and the advice ended each such refusal in at most two rounds. Six variants ended at the ordinary refusal for unresolved conflicts, which we did not follow further. In two of them, the obstacle was ignored, so the refusal did advise `revert`, which kept the obstacle as `NAME~local`. We did not try a mount, or kills.

**Cost.** What the user moves away is not part of the stopped commit, and comes back as an uncommitted edit. If other files were written too, a second refusal advises `revert`, which may restore the trunk's version under the same name. Then `mv -i` cannot put a folder in place of that file, and it moves a file into that folder without asking. So the user must delete the restored version first.

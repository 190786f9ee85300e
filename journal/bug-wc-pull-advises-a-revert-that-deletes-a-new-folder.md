# A stopped pull advised a `revert` that deleted the files in a new folder (open)

Tier 1. Cases: `wc-pull-advises-a-revert-that-deletes-a-new-folder`.

**How it showed.** A pull stopped at a file that a commit and the trunk had both edited. The user replaced that file with a folder of the same name, and wrote a new file there. `pull --continue` refused, and advised restoring the deleted file with `revert PATH`. That command deleted the new file and kept no copy. The commit's own version stayed in `.trunkline/displaced`. The case holds on ad0f2c6e.

**Cause.** `revert PATH` deletes the added files beneath `PATH`, as it is meant to. The advice of [the refusal](bug-wc-pull-drops-a-conflicted-file-that-it-cannot-recognize.md) does not allow for a folder at that path. It says to move new files away only after `revert` has not been enough.

**Fix.** None, and we have not tried one. The advice should say to move such a folder out of the working copy first. For a file that the trunk has deleted, we [undid the change](bug-wc-pull-leaves-out-a-moved-file-that-the-trunk-deleted.md) that gave the same advice.

**Test.** Only the case shows it.

**Attempt to break it.** There is no fix to break.

**Cost.** None.

# A stopped pull left a moved file out of its commit if the trunk had deleted that file

Tier 2. Cases: `wc-pull-leaves-out-a-moved-file-that-the-trunk-deleted`.

**How it showed.** A pull stopped at a file that a commit had edited and the trunk had deleted. The user moved the file over a tracked file, or rewrote and renamed it. `land` then landed the commit without that file. Its text stayed in the working copy, and `status` listed it as not committed. The land deleted nothing from the trunk.

**Cause.** The pull finds no new name for the file, and concludes that the user has accepted the trunk's deletion. [The refusal for such files](wc-pull-drops-a-conflicted-file-that-it-cannot-recognize.md) applied only if the trunk still had the file.

**Fix.** That refusal now also applies if the trunk has no file at the path. Giving the file its old name back ends it. A user who means to accept the deletion runs `revert PATH`, which already meant "take the trunk's version". If neither the folder nor the trunk has the file, `revert` now records that the file has not been renamed, and changes no file. The refusal names both ways out. `resolve` does not confirm the deletion, because users also run `resolve .` after a move.

**Test.** These tests are in `crates/client/working-copy/tests/working_copy/resolutions.rs`. Both failed without the fix. The case showed the bug before the fix, and holds with it.

- `a_moved_file_that_the_trunk_has_deleted_is_not_left_out_of_its_commit`
- `revert_confirms_a_deletion_by_the_trunk_although_other_files_are_written_during_the_stop`

**Attempt to break it.** A review ran 20 variants against the first version of this fix, c49accba, with the real program in a plain checkout. They covered removed files and folders, `NAME~local` files, a file against a folder in both directions, and several conflicts at once. `revert` of the conflicted paths ended every such refusal. But it found two faults.

- If the user had replaced the file with a folder of the same name, the advised `revert` [deleted the new files in that folder](wc-pull-advises-a-revert-that-deletes-a-new-folder.md).
- A user who carried the edit over to another file and removed the conflicted one met the refusal, although that is a common resolution. Neither the refusal nor `status` named the removed file. Both listed only the file with the new edit, so a user could easily take that for the `PATH` to revert.

We undid the fix, repaired both faults in the refusal's message, and applied the fix again. A second review ran [34 variants](wc-pull-advises-a-revert-that-deletes-a-new-folder.md) against that version. They included a folder in place of a file that the trunk had deleted, which held new files, only ignored files, or nothing. They also included edits in the trunk's folder after `NAME~local` was removed. No text was lost, and the advice ended each such refusal. Each refusal named the removed file, and each `revert` that confirmed a deletion changed no file.

**Cost.** A user who removes such a file by hand, and who writes other files during that stop, must also run `revert PATH`. It prints "Reverted 0 files." The refusal names every conflicted file that is gone, even one whose new name the pull has found. Reverting that one too confirms its deletion, so the file under the new name stays uncommitted. A file that is moved to an ignored name, or out of the working copy, still counts as deleted.

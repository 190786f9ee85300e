# A stopped pull left a moved file out of its commit if the trunk had deleted that file

Tier 2. Cases: `wc-pull-leaves-out-a-moved-file-that-the-trunk-deleted`.

**How it showed.** A pull stopped at a file that a commit had edited and the trunk had deleted. The user moved the file over a tracked file, or rewrote and renamed it. `land` then landed the commit without that file. Its text stayed in the working copy, and `status` listed it as not committed. The land deleted nothing from the trunk.

**Cause.** The pull finds no new name for the file, and concludes that the user has accepted the trunk's deletion. [The refusal for such files](bug-wc-pull-drops-a-conflicted-file-that-it-cannot-recognize.md) applied only if the trunk still had the file.

**Fix.** That refusal now also applies if the trunk has no file at the path. Giving the file its old name back ends it. A user who means to accept the deletion runs `revert PATH`, which already meant "take the trunk's version". If neither the folder nor the trunk has the file, `revert` now records that the file has not been renamed, and changes no file. The refusal names both ways out. `resolve` does not confirm the deletion, because users also run `resolve .` after a move.

**Test.** These tests are in `crates/client/working-copy/tests/working_copy/resolutions.rs`. Both failed without the fix. The case showed the bug before the fix, and holds with it.

- `a_moved_file_that_the_trunk_has_deleted_is_not_left_out_of_its_commit`
- `revert_confirms_a_deletion_by_the_trunk_although_other_files_are_written_during_the_stop`

**Attempt to break it.** Only the author has tried. With the real program, we followed the refusal's advice in seven variants in which a later commit and a set-aside edit were waiting, and lost nothing. Over 3,000 random days in one process passed, and so did the end-to-end tests that are random or that continue a pull. We read the random tests, the fault suite's developers and the clients of `tools/check`. None of them removes such a file during a stop.

**Cost.** A user who removes such a file by hand, and who writes other files during that stop, must also run `revert PATH`. It prints "Reverted 0 files." A file that is moved to an ignored name, or out of the working copy, still counts as deleted.

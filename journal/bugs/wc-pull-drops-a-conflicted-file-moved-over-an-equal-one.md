# A stopped pull committed only the deletion of a file that was moved over an equal one

Tier 1. Cases: `wc-pull-drops-a-conflicted-file-moved-over-an-equal-one`.

**How it showed.** During a stopped pull, a user moved the resolved file over an uncommitted file with the same content. The commit got only the deletion, and `land` took the file off the trunk. It had siblings. The commit also got only the deletion if the renamed file kept just the short side of its conflict, or if there were more than 200 new files. A copy of the renamed file could be taken for its new name. An older file, or a copy of it, was committed in [six more ways](wc-pull-commits-an-edited-older-file-that-has-a-backup.md).

**Cause.** [Earlier fixes](wc-pull-drops-a-conflicted-file-moved-over-an-older-one.md) still took a file with an older file's exact content for that older file, with exceptions for committed contents and backups. The files do not show whether that is so.

**Fix.** Those rules are gone. If a conflicted file is gone, the pull goes on in only two situations. Either no new file resembles the merged file or one of its two sides, and the commit deletes the file. Or exactly one new file does, it resembles the merged file, and it cannot be an older file. Otherwise the pull refuses and lists the files. Giving the conflicted file its old name back always ends the refusal, and so does moving the listed files out of the working copy.

**Test.** These tests are in `crates/client/working-copy/tests/working_copy/resolutions.rs`. Each failed without the fix, and the case holds.

- `a_conflicted_file_that_is_moved_over_an_equal_file_is_not_committed_as_deleted`
- `a_conflicted_file_that_is_renamed_with_only_one_short_side_is_not_committed_as_deleted`
- `a_conflicted_file_that_is_renamed_among_many_new_files_is_not_committed_as_deleted`
- `a_copy_of_a_renamed_conflicted_file_is_not_taken_for_its_new_name`
- `a_file_from_before_a_pull_stays_uncommitted_although_a_folder_takes_its_name`
- `a_backup_of_a_file_from_before_a_pull_stays_uncommitted`

Three older tests there and two in `nothing_lost.rs` now expect the refusal, follow its advice, and then check what they checked before. Two more expect a longer list of files.

**Attempt to break it.** We ran 14 variants with the real program, in a plain checkout, an overlay and a mount. Eleven landed only the deletion of a file that had been moved, [which is fixed](wc-pull-drops-a-conflicted-file-that-it-cannot-recognize.md). Two rightly landed a deletion, and in one `commit --amend` took all edits. Four more variants, in which the trunk had made the file a submodule link, behaved as at ad0f2c6e. With the later fix, we ran 150 random series of moves, copies, edits and deletions during a stop, beside a private file. No private text landed or was lost, no land left out a resolution that was still in the files, and the advice ended each of the 80 refusals. In 24 series the pull then stopped at another conflict, and we went no further. After a rename of the conflicted file, we also killed `pull --continue`, `land` and `backout` at 46 points. The next `land` always landed both commits under the new name, and kept the uncommitted edits.

We read the changed tests. Each still checks what it checked before. The test of a file that is restored from a copy and renamed now expects the refusal, and still fails if the commit deletes the file.

**Cost.** A user who deletes a conflicted file and keeps a similar uncommitted file must move that file away until the pull has finished. To compare the files, the pull may have to fetch the trunk's version of the conflicted file, and it fails if it cannot.

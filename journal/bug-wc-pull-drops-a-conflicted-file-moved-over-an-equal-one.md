# A stopped pull committed only the deletion of a file that was moved over an equal one

Tier 1. Cases: `wc-pull-drops-a-conflicted-file-moved-over-an-equal-one`.

**How it showed.** During a stopped pull, a user moved the resolved file over an uncommitted file with the same content. The commit got only the deletion, and `land` took the file off the trunk. It had siblings. The commit also got only the deletion if the renamed file kept just the short side of its conflict, or if there were more than 200 new files. A copy of the renamed file could be taken for its new name. An older file, or a copy of it, was committed in [six more ways](bug-wc-pull-commits-an-edited-older-file-that-has-a-backup.md).

**Cause.** [Earlier fixes](bug-wc-pull-drops-a-conflicted-file-moved-over-an-older-one.md) still took a file with an older file's exact content for that older file, with exceptions for committed contents and backups. The files do not show whether that is so.

**Fix.** Those rules are gone. If a conflicted file is gone, the pull goes on in only two situations. Either no new file resembles the merged file or one of its two sides, and the commit deletes the file. Or exactly one new file does, it resembles the merged file, and it cannot be an older file. Otherwise the pull refuses and lists the files. Giving the conflicted file its old name back always ends the refusal, and so does moving the listed files out of the working copy.

**Test.** These tests are in `crates/client/working-copy/tests/working_copy/resolutions.rs`. Each failed without the fix, and the case holds.

- `a_conflicted_file_that_is_moved_over_an_equal_file_is_not_committed_as_deleted`
- `a_conflicted_file_that_is_renamed_with_only_one_short_side_is_not_committed_as_deleted`
- `a_conflicted_file_that_is_renamed_among_many_new_files_is_not_committed_as_deleted`
- `a_copy_of_a_renamed_conflicted_file_is_not_taken_for_its_new_name`
- `a_file_from_before_a_pull_stays_uncommitted_although_a_folder_takes_its_name`
- `a_backup_of_a_file_from_before_a_pull_stays_uncommitted`

Three older tests there and two in `nothing_lost.rs` now expect the refusal, follow its advice, and then check what they checked before. Two more expect a longer list of files.

**Attempt to break it.** None yet.

**Cost.** A user who deletes a conflicted file and keeps a similar uncommitted file must move that file away until the pull has finished. To compare the files, the pull may have to fetch the trunk's version of the conflicted file, and it fails if it cannot. As in any commit, a file that is moved over a tracked file, or rewritten beyond recognition, counts as deleted. Its text then stays in the working copy as an uncommitted edit.

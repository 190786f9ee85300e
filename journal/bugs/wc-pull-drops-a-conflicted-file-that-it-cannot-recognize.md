# A stopped pull committed only the deletion of a moved file that it could not recognize

Tier 1. It has no case.

**How it showed.** During a stopped pull, a user resolved a file and moved it. `land` printed only "Landed", and the trunk had the file under neither name. Its text stayed in the working copy as an uncommitted edit. That happened if the file was moved over a tracked file, rewritten, or split into three. It also happened after an ordinary resolution of a file of one line, or of over 1 MiB. `status` called the old name resolved, and did not say that it would be deleted.

**Cause.** [The earlier fix](wc-pull-drops-a-conflicted-file-moved-over-an-equal-one.md) took the file for deleted if no new file resembled it. A comparison cannot show that a file has not been moved.

**Fix.** The pull refuses if it finds no new name for a conflicted file, the commit would go on without that file, and the user has written another file since the conflict. It lists the written files, and names the conflicted files that are gone. Giving the conflicted file its old name back ends the refusal, and so does restoring it with `revert`. If the trunk has no such file either, `revert` confirms the deletion. If new files lie above or beneath the old name, the refusal says to move them away instead. A commit that had deleted that path before the pull keeps its deletion without this refusal.

**Test.** These tests are in `crates/client/working-copy/tests/working_copy/resolutions.rs`. The first three failed before the fix was written. The last passes before and after it.

- `a_conflicted_file_that_is_rewritten_and_renamed_is_not_committed_as_deleted`
- `a_conflicted_file_that_is_moved_over_a_tracked_file_is_not_committed_as_deleted`
- `a_conflicted_file_may_be_deleted_once_the_files_written_since_are_out_of_the_way`
- `a_commit_keeps_its_own_deletion_although_other_files_are_written_during_the_stop`

**Attempt to break it.** We ran 15 variants with the real program in a plain checkout. The refusal's advice [lost edits of a tracked file](pull-advises-to-move-a-tracked-file-away.md), which is fixed. A moved file that the trunk had deleted [was left out](wc-pull-leaves-out-a-moved-file-that-the-trunk-deleted.md), and a later review found that the advised `revert` [deleted a new folder](wc-pull-advises-a-revert-that-deletes-a-new-folder.md). Both are fixed too. The pull did not refuse if the user resolved other conflicts, wrote ignored files, or had edits from before a stop that ad0f2c6e began. It did refuse because of a tracked file that was edited at an earlier stop, and if the commit had deleted a file that the trunk renamed. `revert` ended both refusals.

We killed 34 pulls and edited another file afterwards, and none met the refusal. Over 2,000 random days in one process, and over 25 random end-to-end tests, passed. We read the random tests, the fault suite's developers and the clients of `tools/check`. Only the scenario `move_a_conflict_over_an_uncommitted_file` removes a conflicted file during a stop. It allows the refusal, and held when we ran it.

**Cost.** A user who resolves a conflict by deleting a file that the trunk still has, and who edits other files during that stop, must restore the file with `revert`, and delete it again when the pull has finished. If the trunk has deleted the file, `revert` alone is enough. Until then `commit --amend` is refused too, and `resolve` does not confirm the deletion. A file that is moved to an ignored name, or out of the working copy, still counts as deleted.

# A stopped pull guessed whether a file was a renamed conflicted file or an older one

Tier 1. Cases: `wc-pull-drops-a-conflicted-file-moved-over-an-older-one`, `wc-pull-commits-an-older-file-that-was-moved-away`.

**How it showed.** During a stopped pull, a user moved the conflicted file over a similar uncommitted file, or over one from an earlier stop. The commit got only the deletion, and `land` took the file off the trunk. Another user renamed a similar uncommitted file, and then edited it or reused its old name. That file landed as the conflicted file's new name. [An earlier fix](wc-pull-commits-an-older-file-as-a-resolution.md) had caused three of these four variants.

**Cause.** Moving the conflicted file over a similar file leaves the same files as deleting it and editing the similar file. The two call for opposite commits, so every guess was wrong for somebody.

**Fix.** The pull no longer guesses there. An older file is recognized only by its exact content, at any path. If an older content is gone, and the file that would count as the new name resembles it, the pull refuses to continue. It does the same if that content was never stored. The refusal names the file and both ways out.

**Test.** These tests are in `crates/client/working-copy/tests/working_copy/resolutions.rs`, and each failed with the fix taken out:

- `a_conflicted_file_that_is_moved_over_a_similar_file_is_not_committed_as_deleted`
- `a_conflicted_file_that_is_moved_over_a_file_from_an_earlier_stop_is_not_committed_as_deleted`
- `a_file_from_before_a_pull_stays_uncommitted_although_it_is_renamed_and_edited`
- `a_file_from_before_a_pull_stays_uncommitted_although_the_conflicted_file_takes_its_name`

`a_file_from_before_a_pull_stays_uncommitted_although_it_is_edited` now expects the refusal first. Both cases hold.

**Attempt to break it.** We ran 43 variants. `pull --continue`, `land` and `commit` each refused in a plain checkout, an overlay and a mount. Both ways out worked there, and `pull --abort` kept both texts. If the user had renamed the conflicted file and also edited a similar older one, only giving back the old name helped. A rename beside an unchanged or unrelated file from before the pull was not refused, and nor was a resolution in place. A rename at a second stop was refused after the deletion of an unrelated file from the first stop. We read the changed test: it still fails if the edited file is committed.

Two variants broke it. [One is fixed](wc-pull-commits-an-edited-older-file-that-has-a-backup.md). In the other, `wc-pull-drops-a-conflicted-file-moved-over-an-equal-one`, the conflicted file is moved over a file with the same content, which looks like its deletion. That case holds at 90c934e, so [the earlier fix](wc-pull-commits-an-older-file-as-a-resolution.md) caused it. [It is fixed too](wc-pull-drops-a-conflicted-file-moved-over-an-equal-one.md).

**Cost.** In those situations the user must move a file once more before the pull continues.

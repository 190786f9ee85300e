# An overlay forgot a deletion that had followed the trunk's rename

Tier 2. The random test `any_work_can_be_pulled_over_and_landed` found it, with the seed 11095811527355031616.

**How it showed.** The user deleted a symlink without a commit, and the trunk moved it into a folder that the user had never touched. After `pull` and `resolve` the file was absent, but `status` showed no deletion, and `land -m` left the file on the trunk.
A conflict with markers was not affected, because the pull writes that file.

**Cause.** An overlay is scanned only where its upper folder has something, and at the paths of commits and conflicts. The pull never wrote the new name, so once the conflict was resolved, nothing led the scan there.

**Fix.** A checkout's scan also visits the uncommitted deletions of the last snapshot.

**Cost.** Each scan sorts those paths. Nearly all of them were scanned anyway.

**Test.** `our_deletion_lands_after_it_has_followed_a_file_into_an_untouched_folder` in `crates/cli/tests/e2e/working_copy/renames.rs`.

# On a full disk, `release` removed files without a list of those that it had checked

Tier 2. It has no case.

**How it showed.** With no room for its list of files, `release` went on without one. It could then delete a file that was saved after the clock had been set back.

**Cause.** The failure to write the list was ignored, because a full disk is often the reason for a release.

**Fix.** `release` removes nothing without its list. It still looks for unlanded work first, and reports the lack of room only if it has found none. The user can then free some space or pass `--force`.

**Test.** `a_release_removes_nothing_if_its_list_of_files_does_not_fit_on_the_disk` in `crates/cli/tests/e2e/working_copy/releasing.rs`. It failed with the sources from before the fix.

**Attempt to break it.** An independent review ran `release` in all three kinds of working copy, on a tmpfs without blocks, and on a tmpfs and an ext4 without inodes. `release --force` removed the folder every time. Without `--force`, it refused and kept the edits.

**Cost.** A release without `--force` needs about 9 bytes of free space for each file.

# `release` deleted a file that was saved while it ran

Tier 2. Cases: `wc-release-deletes-a-file-saved-while-it-runs`.

**How it showed.** A file was saved after `release` had looked for edits, and was deleted. So was any file that was saved after a `release` had been
killed.

**Cause.** The check ran once, and the removal then deleted everything without looking.

**Fix.** `release` notes the file system's time before it checks, and scans for edits last. Without `--force`, the removal keeps every file with a
later ctime, and every folder that may have been moved in. It renames each file and checks it again before it unlinks it, so no save can fall between
the check and the removal. It names what it has kept, and fails.

**Test.** `a_release_never_deletes_a_file_that_is_saved_between_its_steps` and
`a_release_that_is_run_again_keeps_what_was_saved_or_moved_in_since_it_was_killed` in `crates/cli/tests/e2e/working_copy/releasing.rs`. They failed
without the fix. The checker of `working_copy::races` no longer excuses a save that was finished while the file was at its path.

**Attempt to break it.** An independent review had [two kinds of folder that were moved in](wc-release-enters-a-folder-that-was-moved-in.md)
deleted, and [hard links](wc-release-fails-on-hard-links.md) refused, and both are fixed. Releases worked on a disk that keeps only whole seconds.
A file could still pass for checked if the clock was set back between the check and its save, which
[is fixed too](wc-release-deletes-a-save-after-the-clock-is-set-back.md).

**Cost.** A release without `--force` makes four calls for each file instead of one, and must create one empty file. It fails if a build still writes
ignored files, or if files have times in the future.

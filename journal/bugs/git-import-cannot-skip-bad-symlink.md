# `--skip-invalid-files` could not skip an invalid symlink

Tier 3. Cases: `git-import-cannot-skip-bad-symlink`.

**How it showed.** A symlink with a target of 5,000 bytes stopped the import in spite of `--skip-invalid-files`.

**Cause.** The check that decides what to skip did not read the symlink's target.

**Fix.** The check reads the target, and refuses one that is empty, too long or holds NUL. If a commit deletes an invalid file from before this run, the import asks the trunk whether that file landed.

**Test.** `invalid_symlinks_and_git_files_are_skipped_for_as_long_as_they_are_invalid` in `crates/cli/tests/e2e/git.rs`. It failed against the program of a0f6f1e.

**Attempt to break it.** An independent review read the fix, and confirmed that a file over `limits.file_bytes_max` still cannot be skipped (`git-import-cannot-skip-a-large-file`). That limit can change between two runs. An import that skipped by it would later delete a file that never landed, unless it asked the trunk about every deletion.

**Cost.** An import reads each symlink's target up to twice more.

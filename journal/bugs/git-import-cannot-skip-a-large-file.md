# `import git --skip-invalid-files` stopped at a file over the size limit

Tier 3. Cases: `git-import-cannot-skip-a-large-file`.

**How it showed.** An old commit held a file over `limits.file_bytes_max`. The import exited 1 in spite of the flag.

**Cause.** Only the replicas knew that limit.

**Fix.** With the flag, the import asks a replica for the limit, and skips larger files. The limit can change between two runs, so a run no longer judges whether a version from an earlier run has landed. It looks each such deletion up in the trunk's tree.

**Test.** `a_file_over_the_size_limit_is_skipped_although_the_limit_changes_between_runs` in `crates/cli/tests/e2e/git.rs`. It failed against the program of 978f3a5.

**Attempt to break it.** An independent review ran an import in which a skipped file was moved and shrunk, and a file grew past the limit. It raised the limit, and went on with a move of a skipped file and a folder in place of another. A clone then had the source's files.

**Cost.** The protocol has a new request, `GetFileLimit`. An older node does not know it, and the import then stops at a large file as before. With the flag, the import asks Git for the size of each changed file. A resumed import keeps 32 bytes for each path that it changes, and reads the trunk's tree for deletions.

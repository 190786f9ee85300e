# An import landed the bytes of a tree as a file

Tier 3. It has no case.

**How it showed.** A damaged tree gave the file `a` the id of another tree. Git could not check that commit out. The import exited 0, landed that tree's bytes as `a`, and did not warn that the commit's Git id changed.

**Cause.** The import asked Git for an object's size and bytes, and never for its type.

**Fix.** The import stops if a file's object is not a blob, as it does if the object is missing. The error names the object, and points to `git fsck`.

**Test.** `an_import_stops_at_a_file_whose_id_is_that_of_a_folder` in `crates/cli/tests/e2e/git.rs`. Without the fix, the import exited 0.

**Attempt to break it.** None yet.

**Cost.** Such a repository must be repaired before it can be imported, even with `--skip-invalid-files`.

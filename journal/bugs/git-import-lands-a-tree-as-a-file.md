# An import landed the bytes of a tree as a file

Tier 3. It has no case.

**How it showed.** A damaged tree gave the file `a` the id of another tree. Git could not check that commit out. The import exited 0, landed that tree's bytes as `a`, and did not warn that the commit's Git id changed.

**Cause.** The import asked Git for an object's size and bytes, and never for its type.

**Fix.** The import stops if a file's object is not a blob, as it does if the object is missing. The error names the object, and points to `git fsck`.

**Test.** `an_import_stops_at_a_file_whose_id_is_that_of_a_folder` in `crates/cli/tests/e2e/git.rs`. Without the fix, the import exited 0.

**Attempt to break it.** An independent review imported files and symlinks with the id of a tree, the empty tree, a commit, a tag and a missing object, with and without `--skip-invalid-files`. None of them landed. A history with a file of 20 MiB, an empty file, an executable, symlinks and submodule links still imported, and a clone from the gateway had the same commit id. The links named an unknown commit, one of the repository's commits, a tree and a blob. A partial clone without blobs imported too.

**Cost.** Such a repository must be repaired before it can be imported, even with `--skip-invalid-files`. Only a symlink with a tree's id is skipped, because its target is invalid.

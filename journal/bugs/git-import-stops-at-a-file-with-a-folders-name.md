# An import could not get past a tree that gave one name to a file and a folder

Tier 3. It has no case.

**How it showed.** A malformed tree held both the file `a` and the folder `a`. The import exited 1, even with `--skip-invalid-files`. If one of the two was older, the error said only `"a/f" lies beneath the file "a"; delete that too`, and named no commit. Nothing wrong landed.

**Cause.** Git sorts a folder as if its name ended in a slash, so such a tree passed [the check of its order](git-import-loses-files-of-malformed-trees.md). Only the replica noticed the clash, where nothing can be skipped.

**Fix.** A commit with such a tree is compared by its whole list of files. The file is invalid for as long as other files lie beneath its path. So the import stops with an error that names the commit and the path, or skips the file on request. The folder is kept, and the file lands once the folder has gone.

**Test.** `a_file_with_the_name_of_a_folder_stops_an_import_or_is_skipped` in `crates/cli/tests/e2e/git.rs`. Without the fix, it failed with the replica's error.

**Attempt to break it.** An independent review ran 150 random histories of 12 commits, with such clashes at three depths, unsorted and repeated names, empty folders and invalid names. Each was imported in several runs, some of them by the program of ad0f2c6e. At every commit, the gateway had exactly the expected files and modes. In the 50 histories that were imported at the root, no commit got a new id without a warning. If a later file is a copy of the skipped one, its `log` also lists the folder's commits, as `git log --follow` does.

**Cost.** If all files of such a folder are invalid, the file is now skipped too. It used to land.

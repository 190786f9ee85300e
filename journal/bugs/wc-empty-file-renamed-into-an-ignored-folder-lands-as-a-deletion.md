# An empty file that was renamed into an ignored folder landed as a deletion

Tier 1. An independent test of working copies found it.

**How it showed.** After `mv app/marker build/stamp` and a new file in `app`, `commit` deleted `app/marker` without a word.

**Cause.** [The only sign of such a move](wc-deleting-an-empty-file-is-refused-beside-installed-packages.md) was that the file's ctime equals the old folder's mtime. Any later change of that folder erased the sign.

**Fix.** The file itself shows the move. A tracked file is created before the working copy saves its state, and is stamped by the move after that. An installer creates and stamps a file in one go, or links it.
So an ignored empty file with one name counts if a save, or a second, lies between its creation and its ctime. A mount knows which files it has moved.

**Cost.** While an ignored folder holds an empty file that was moved there, or was changed by a later `chmod -R`, the deletion of an empty file needs a commit by name.

**Test.** `an_empty_file_that_has_moved_into_an_ignored_folder_does_not_land_as_a_deletion` in `crates/cli/tests/e2e/working_copy/withdrawing.rs`, for every kind of working copy.

# Installed packages blocked the deletion of an empty file

**Who found it.** An independent test of working copies.

**How it showed.** `commit` refused to delete `data/.gitkeep`, because the ignored `.venv/lib/package/py.typed` was empty.

**Cause.** Any empty ignored file whose ctime differed from its mtime counted as moved. Installers leave many such files.

**Fix.** The ctime must match the mtime of the old folder, unless the file is the only such one with the deleted file's name.

**Cost.** The move of an empty file to another name in an ignored folder goes unnoticed if the old folder gains or loses another entry before the commit.

**Test.** `an_installed_empty_file_counts_only_if_it_was_stamped_along_with_the_old_folder` in `crates/client/working-copy/tests/working_copy/moves.rs`.

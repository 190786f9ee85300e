# An interrupted import never named the files that it had skipped

Tier 2. It has no case.

**How it showed.** An import with `--skip-invalid-files` left out a file, and then stopped at a later commit. Its output did not name the file. A further run starts after the commits that have landed, so it cannot name the file either.

**Cause.** The skipped files were listed only in the report of a run that ended well.

**Fix.** The import names each skipped file on standard error before its commit lands. The final report still lists them.

**Test.** `an_import_names_each_skipped_file_even_if_it_stops_later` in `crates/cli/tests/e2e/git.rs`. It failed without the fix.

**Attempt to break it.** An independent review ran imports that skip files in two commits, and each file was named once with its commit. It found no fault. The older test's snapshot has only gained the new line.

**Cost.** A run that ends well names each skipped file twice.

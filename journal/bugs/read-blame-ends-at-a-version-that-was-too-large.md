# `blame` ended at a version of over 8 MiB

**Found by** an independent test of history, search and imports.

**How it showed.** All older lines went to the land that shrank the file.

**Cause.** Such a version was taken for a deletion.

**Fix.** It is skipped, as a purged version is.

**Cost.** None.

**Test.** `blame_goes_on_before_a_version_that_was_too_large`

# A search was silent about a purged file, or failed on it

**Found by** an independent test of the web view, and one of mixed load.

**How it showed.** A search of an old number for a purged secret said "Nothing matches". A purge during a search failed the whole search with 410 (`mix-search-fails-while-a-file-is-purged`).

**Cause.** The index forgot that a purged file had existed, and each page read the tombstones only at its start.

**Fix.** The index marks purged files, and each page names those that it passes, whatever the pattern is. A fetch that is answered with `purged` counts the same. Diffs go on without such a file's lines, and blame gives a retryable error. A remembered blame no longer outlives a purge.

**Cost.** Each search node builds its index again after the upgrade.

**Test.** `a_purged_file_is_named_whatever_the_pattern_and_the_index` and `a_file_that_is_purged_during_a_search_is_named_and_passed`
